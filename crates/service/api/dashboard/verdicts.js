// Who was convicted, the latest first, each with its evidence.

import { $, duration, el, short, table } from "./display.js";
import { evidence } from "./service.js";

const MINUTE = 60e3;
/** The table is made again only when this changes. */
let version = null;

export function showVerdicts(verdicts, now, choose) {
  const latest = `${verdicts.length} ${verdicts.at(-1)?.evidence} ${Math.floor(now / MINUTE)}`;
  if (latest === version) return;
  version = latest;
  const ago = (ms) => (ms < 2 * MINUTE ? "just now" : `${duration(ms - (ms % MINUTE))} ago`);
  const row = (verdict) => [
    el("code.pill.faulty", { title: verdict.worker }, short(verdict.worker)),
    el("button.link", { onclick: () => choose(verdict) }, `${verdict.tenant} #${verdict.batch}`),
    el("span", { title: `chunk ${verdict.chunk}` }, verdict.step),
    el("span.note", { title: new Date(verdict.at).toISOString() }, ago(now - verdict.at)),
    el("button", { onclick: (event) => download(verdict, event.target) }, "↓ Evidence"),
  ];
  $("#verdicts").replaceChildren(
    verdicts.length
      ? table(["worker", "job", "lied at", "when", ""], verdicts.toReversed().map(row))
      : el("p.empty", null, "Nobody has been convicted."),
  );
}

/** A plain link would not carry the token. */
async function download(verdict, button) {
  const bundle = await evidence(verdict.evidence).catch((error) => {
    Object.assign(button, { textContent: "Failed; retry", title: error.message });
  });
  if (!bundle) return;
  const href = URL.createObjectURL(bundle);
  el("a", { href, download: `${verdict.cell ? `cell-${verdict.cell}-` : ""}verdict-${verdict.number}.evidence` }).click();
  setTimeout(() => URL.revokeObjectURL(href), MINUTE);
}

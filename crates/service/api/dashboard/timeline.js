// One job, worker by worker: the picture, and what it shows in words.

import { draw } from "./chart.js";
import { $, count, duration, el, explain, short } from "./display.js";
import { stateOf } from "./jobs.js";
import { lengthOf, tell } from "./story.js";

const KINDS = { wasted: "thrown away", lost: "worker left", straggler: "straggler", hedge: "hedge", lie: "lie" };

const canvas = $("#timeline canvas");
let spanAt = () => null;
let drawn = {};

const swatch = ([kind, name]) => el("span", null, el("i", { style: { "--tone": `var(--${kind})` } }), name);

explain(canvas, (event) => {
  const span = spanAt(event.offsetX, event.offsetY);
  if (!span) return null;
  const { worker, chunk, step, barrier, attempt, outcome, hedge } = span;
  return `${worker}\nchunk ${chunk}, ${step} (barrier ${barrier}), attempt ${attempt}\n`
    + `${hedge ? "a hedge, " : ""}${outcome} after ${duration(span.end - span.sent_at)}`;
});

export function showTimeline(job, spans, now) {
  $("#shown").textContent = job ? `${job.tenant} #${job.batch}${job.circuit ? `, circuit ${short(job.circuit)}` : ""}` : "";
  canvas.hidden = $("#kinds").hidden = !spans.length;
  $("#no-spans").hidden = !canvas.hidden;
  if (!spans.length) {
    $("#no-spans").textContent = job
      ? "This leader has no requests on record for it. Timelines are kept in memory, for recent jobs."
      : "The next job will be drawn here as it runs.";
    $("#summary").textContent = job ? stateOf(job) : "";
    $("#findings").replaceChildren();
    drawn = {};
    return;
  }
  if (drawn.spans === spans && drawn.width === canvas.clientWidth && drawn.state === job.state) return;
  drawn = { spans, width: canvas.clientWidth, state: job.state };
  const story = tell(spans, job.finished_at ?? now);
  spanAt = draw(canvas, story);
  const steps = [...story.steps].map(([name, kind]) => [kind, name]);
  $("#kinds").replaceChildren(...[...steps, ...Object.entries(KINDS)].map(swatch));
  const chunks = new Set(spans.map((span) => span.chunk)).size;
  const facts = [stateOf(job), duration(story.to - story.from), count(chunks, "chunk"), count(story.lanes.length, "worker")];
  $("#summary").textContent = facts.join(" · ");
  $("#findings").replaceChildren(...findings(story, job));
}

function findings(story, job) {
  const found = [];
  const add = (kind, ...words) => found.push(el(`li.${kind}`, null, words));
  const culprits = (kind, alone, together) => {
    const longestFirst = story.spans.filter((span) => span.kind === kind).sort((a, b) => lengthOf(b) - lengthOf(a));
    const [worst, ...others] = new Set(longestFirst.map((span) => span.worker));
    const rest = others.length > 0 && el("span.note", null, ` and ${count(others.length, "other")} ${together}`);
    if (worst) add(kind, el("code", null, short(worst)), ` ${alone(longestFirst[0])}`, rest);
  };
  culprits("lie", (span) => `lied at ${span.step}, chunk ${span.chunk}`, "lied");
  culprits("straggler", (span) => `held up ${span.step} for ${duration(lengthOf(span))}`, "straggled");
  culprits("lost", (span) => `gave up ${span.step}`, "did too");
  const hedges = story.spans.filter((span) => span.hedge);
  const won = hedges.filter((span) => span.outcome === "answered").length;
  if (hedges.length) add("hedge", `${count(hedges.length, "hedge")}, ${won} won`);
  if (job.failure) add("bad", job.failure.reason);
  if (!found.length) add("live", job.finished_at ? "Nobody lied, and nobody held it up" : "No trouble so far");
  return found;
}

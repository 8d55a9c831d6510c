// What a job's requests say happened: who lied, who held it up, and who stood in.

import { median } from "./display.js";

/** Lanes are sorted by the first of these that they have. */
const NOTABLE = ["lie", "straggler", "lost", "hedge"];
/**
 * The leader also moves requests to balance load, and those are no news. A straggler was relieved
 * after a silence of this many usual answers, and of this share of the whole job.
 */
const [USUAL_ANSWERS, SHARE] = [2, 0.04];
/** Steps take the style sheet's colours in turn. */
const STEP_COLOURS = 7;

function groups(items, key) {
  const grouped = new Map();
  for (const item of items) grouped.get(key(item))?.push(item) ?? grouped.set(key(item), [item]);
  return [...grouped.values()];
}

const earliest = (spans) => spans.reduce((least, span) => Math.min(least, span.sent_at), Infinity);
const latest = (spans) => spans.reduce((most, span) => Math.max(most, span.end), 0);
const isAnswered = (span) => span.outcome === "answered" || span.outcome === "lie";
export const lengthOf = (span) => span.end - span.begin;

/** `requests` are in the order sent. Those still unanswered last until `until`. */
export function tell(requests, until) {
  const spans = requests.map((span) => ({ ...span, end: Math.max(span.ended_at ?? until, span.sent_at) }));
  const [from, to] = [earliest(spans), latest(spans)];
  const byWorker = groups(spans, (span) => span.worker);
  byWorker.forEach(setBeginnings);

  const names = new Set(spans.toSorted((a, b) => a.barrier - b.barrier).map((span) => span.step));
  const steps = new Map([...names].map((name, n) => [name, `step-${n % STEP_COLOURS}`]));
  const attempts = groups(spans, (span) => span.attempt);
  const barriers = attempts.flatMap((attempt, n) =>
    groups(attempt, (span) => span.barrier).map((asked) => {
      // The next attempt begins at the first barrier whose challenge the lie had spoiled.
      const spoiled = asked[0].barrier >= attempts[n + 1]?.[0].barrier;
      const [step, kind] = [asked[0].step, steps.get(asked[0].step)];
      const usual = median(asked.filter(isAnswered).map(lengthOf)) ?? 0;
      const patience = Math.max(USUAL_ANSWERS * usual, SHARE * (to - from));
      for (const rivals of groups(asked, (span) => span.chunk)) setKinds(rivals, patience, spoiled ? "wasted" : kind);
      return { step, kind, from: earliest(asked), to: latest(asked) };
    }),
  );
  const blames = attempts.slice(1).map((attempt, n) => ({ from: latest(attempts[n]), to: earliest(attempt) }));
  const lanes = byWorker.map(lane).sort((a, b) => a.rank - b.rank || a.worker.localeCompare(b.worker));
  return { spans, lanes, steps, barriers, blames, from, to };
}

/** A worker takes one request at a time, so it began each when it had answered the one before. */
function setBeginnings(spans) {
  let free = 0;
  for (const span of spans.toSorted((a, b) => a.end - b.end)) {
    span.begin = Math.max(span.sent_at, free);
    if (isAnswered(span)) free = span.end;
  }
}

/** `rivals` are all the requests for one chunk at one barrier. `ordinary` is the kind of one that is no news. */
function setKinds(rivals, patience, ordinary) {
  rivals.forEach((span, n) => {
    const relieved = rivals.slice(n + 1).some((other) => other.hedge && other.outcome !== "overtaken");
    span.relieves = span.hedge && rivals.slice(0, n).find((other) => other.kind === "straggler");
    if (span.outcome === "lie" || span.outcome === "lost") span.kind = span.outcome;
    else if (relieved && !isAnswered(span) && lengthOf(span) > patience) span.kind = "straggler";
    else if (span.outcome === "overtaken") span.kind = "wasted";
    else if (span.relieves) span.kind = "hedge";
    else span.kind = ordinary;
  });
}

function lane(spans) {
  const kind = NOTABLE.find((kind) => spans.some((span) => span.kind === kind));
  return { worker: spans[0].worker, spans, kind, rank: kind ? NOTABLE.indexOf(kind) : NOTABLE.length };
}

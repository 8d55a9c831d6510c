// Each tenant's batches, in the order in which they are published.

import { $, count, duration, el, fill, median, short } from "./display.js";

/** Published batches with a row of their own, over all tenants; and with a bar, for each. */
const ROWS = 9;
const BARS = 32;

export const isLive = (job) => job.state === "queued" || job.state === "proving";
export const stateOf = (job) => (job.state === "proved" ? "held" : job.state);

/** From acknowledgement to proof, if workers made it. */
export function tookMs(job) {
  const proved = job.state === "proved" || job.state === "published";
  return proved && job.attempts ? job.finished_at - job.acknowledged_at : null;
}

export function showJobs(tenants, now, shown, choose) {
  const chooser = (job) => ({
    onclick: () => choose(job),
    ariaPressed: job.tenant === shown?.tenant && job.batch === shown?.batch,
  });
  const active = tenants.filter((tenant) => tenant.jobs.length);
  const sections = active.map((tenant) => section(tenant, Math.ceil(ROWS / active.length), now, chooser));
  fill($("#jobs"), sections.length ? sections : [el("p.empty", null, "No batch has been submitted yet.")]);
}

function section({ name, jobs, next_batch }, recent, now, chooser) {
  const final = jobs.filter((job) => job.batch < next_batch);
  const open = jobs.filter((job) => job.batch >= next_batch);
  const rows = final.slice(-recent).map((job) => row(job, now, chooser));
  let expected = next_batch;
  for (const job of open) {
    if (job.batch > expected) rows.push(gap(expected, job.batch - expected));
    rows.push(row(job, now, chooser));
    expected = job.batch + 1;
  }
  const note = el("span.note", null, `${next_batch.toLocaleString("en")} done, ${open.length} open`);
  return el("div.tenant", null, el("div.head", null, el("h3", null, name), note, history(final, chooser)), rows);
}

/** A bar a batch, as high as it took long. */
function history(final, chooser) {
  const jobs = final.filter((job) => tookMs(job) != null).slice(-BARS);
  const [usual, longest] = [median(jobs.map(tookMs)), Math.max(...jobs.map(tookMs))];
  const bar = (job) => {
    const tone = job.attempts > 1 ? "bad" : tookMs(job) > 2 * usual ? "warn" : "";
    const title = `batch ${job.batch}: ${duration(tookMs(job))}, ${count(job.attempts, "attempt")}`;
    return el(`button.${tone}`, { ...chooser(job), title, style: { height: `${(100 * tookMs(job)) / longest}%` } });
  };
  return el("div.history", null, jobs.map(bar));
}

function line(state, batch, properties, ...cells) {
  return el(`button.job.${state}`, properties, el("code", null, `#${batch}`), el("span.pill", null, state), cells);
}

function gap(first, length) {
  const more = length > 1 ? `, nor were the next ${length - 1}` : "";
  return line("missing", first, { disabled: true }, el("span.note", null, `not submitted${more}`));
}

function row(job, now, chooser) {
  const title = [job.circuit && `circuit ${job.circuit}`, job.failure?.reason].filter(Boolean).join("\n");
  return line(stateOf(job), job.batch, { ...chooser(job), title }, progress(job), job.state !== "skipped" && clock(job, now));
}

function progress(job) {
  const note = (text) => el("span.note", null, text);
  if (job.failure) return note(job.failure.reason);
  if (job.waiting) {
    const batch = `#${job.waiting.batch}`;
    const awaited = { workers: "workers", turn: "its turn", batch, twin: `the proof of ${batch}`, span: "its span" };
    return note(`waits for ${awaited[job.waiting.for]}`);
  }
  if (job.state === "proving") {
    const pips = Array.from({ length: job.barriers }, (_, n) => el(n < job.barriers_passed ? "i.passed" : "i"));
    return el("div.pips", null, pips, job.attempts > 1 && note(`attempt ${job.attempts}`));
  }
  if (job.state === "skipped") return note("");
  if (job.state === "spanned") return note(`in span ${job.span}`);
  if (!job.attempts) return note("proved before");
  return note(job.attempts > 1 ? `${count(job.attempts, "attempt")}, blame ${duration(job.blame_ms)}` : `circuit ${short(job.circuit)}`);
}

/** How much of its time a job has used. */
function clock(job, now) {
  const [used, allowed] = [(job.finished_at ?? now) - job.acknowledged_at, job.deadline - job.acknowledged_at];
  const share = Math.min(used / allowed, 1);
  const tone = !isLive(job) ? "" : share > 0.9 ? "bad" : share > 0.6 ? "warn" : "";
  const meter = el(`div.meter.${tone}`, null, el("i", { style: { width: `${(100 * share).toFixed(1)}%` } }));
  return el("div.clock", null, duration(used), el("span.note", null, ` of ${duration(allowed)}`), meter);
}

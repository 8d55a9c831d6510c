// Asks the leader, and hands each panel its part.

import { showCapacity } from "./capacity.js";
import { $, duration, el, fill, median } from "./display.js";
import { showFleet } from "./fleet.js";
import { isLive, showJobs, tookMs } from "./jobs.js";
import { Unauthorized, leader, read, signIn, signInByAddress } from "./service.js";
import { showTimeline } from "./timeline.js";
import { showVerdicts } from "./verdicts.js";

const PERIOD_MS = 400;
const FLEET_PERIOD_MS = 1500;
/** A restore may replace verdicts and leave their count as it was. */
const VERDICT_PERIOD_MS = 5000;
/** A full queue and the recent batches before it. */
const JOBS = 100;
/** Of an overview, those that are summed over the cells. */
const COUNTS = ["epoch", "verdicts", "jobs_proving", "jobs_queued", "jobs_held", "jobs_blocking", "requests", "hedges"];

/** The verdicts of each cell. */
const feeds = [];
/** The count of verdicts when they were last read, and when that was. */
let feedsRead = { count: 0, at: 0 };
let fleet = { workers: [], at: -Infinity };
/** The job that the operator chose. Without one, the timeline follows the work. */
let pinned = null;
/** The spans of a finished job do not change, unless a verdict comes in. */
let timeline = { version: null, spans: [] };
let wake = () => {};

function pin(job) {
  pinned = job && { tenant: job.tenant, batch: job.batch };
  wake();
}

/** The oldest job being proved, or else the one that ended last. */
function mostTelling(jobs) {
  const proving = jobs.filter((job) => job.state === "proving");
  const ended = jobs.filter((job) => job.finished_at && job.attempts);
  proving.sort((a, b) => a.acknowledged_at - b.acknowledged_at);
  return proving[0] ?? ended.sort((a, b) => b.finished_at - a.finished_at)[0];
}

/** A verdict in a span names the tenant NAME.spans. */
const whose = (job) => `tenant=${job.tenant.replace(/\.spans$/, "&spans=true")}`;

/** A restore may have lost it, or its cell may be away. */
async function readPinned(away) {
  try {
    return await read(`/v1/batches/${pinned.batch}?${whose(pinned)}`);
  } catch (error) {
    if (error.cause !== "not_found" && !away) throw error;
    pinned = null;
  }
}

async function spansOf(job, overview) {
  const path = `/v1/batches/${job.batch}/timeline?${whose(job)}`;
  const version = [path, job.finished_at, overview.epoch, overview.verdicts].join();
  if (isLive(job) || version !== timeline.version) timeline = { version, ...(await read(path)) };
  return timeline.spans;
}

/** Reads the last known verdict again. If a restore has lost that, the feed is read from its start. */
async function readFeed(cell) {
  const last = feeds[cell]?.at(-1);
  const news = await read(`/v1/verdicts?cell=${cell}&from=${last?.number ?? 0}`);
  if (last && news[0]?.evidence !== last.evidence) feeds[cell] = [];
  else feeds[cell] = (feeds[cell] ?? []).slice(0, -1).concat(news);
  if (feeds[cell].at(-1)?.number !== last?.number) await readFeed(cell);
}

async function readVerdicts(cells, count) {
  if (count !== feedsRead.count || (count && performance.now() > feedsRead.at + VERDICT_PERIOD_MS)) {
    for (const { cell } of cells) await readFeed(cell);
    feedsRead = { count, at: performance.now() };
  }
  return feeds.flat().sort((a, b) => a.at - b.at);
}

function leadership(cells, epoch) {
  if (cells.length === 1) return `led by ${new URL(leader()).host}, term ${epoch}`;
  const leaders = [...new Set(cells.map((cell) => cell.leader))];
  const cellsOf = (url) => cells.filter((cell) => cell.leader === url).map(({ cell }) => cell);
  const share = (url) => `${url?.replace(/^.*\/\//, "") ?? "nobody"} (${cellsOf(url).join(", ")})`;
  return `${cells.length} cells, led by ${leaders.map(share).join(", ")}`;
}

const thoseThatCome = async (reads) => (await Promise.allSettled(reads)).map((it) => it.value).filter(Boolean);

/** Each cell is read apart, so that one which is away hides no other. */
async function readOverviews(cells) {
  const reads = cells.map(async ({ cell }) => ({ cell, ...(await read(`/v1/overview?cell=${cell}`)) }));
  const answers = await thoseThatCome(reads);
  return answers.length ? answers : Promise.all(reads);
}

function together(overviews) {
  const sum = (name) => [name, overviews.reduce((sum, it) => sum + it[name], 0)];
  return { ...Object.fromEntries(COUNTS.map(sum)), now: Math.max(...overviews.map((it) => it.now)) };
}

/** The capacity is that of all cells, or unknown. */
async function readFleet(cells, away) {
  const workersOf = ({ cell }) => read(`/v1/workers?cell=${cell}`);
  if (away) return { workers: (await Promise.all(cells.map(workersOf))).flat() };
  const [workers, capacity] = await Promise.all(["/v1/workers", "/v1/capacity"].map(read));
  return { workers, capacity };
}

async function refresh() {
  const [names, cells] = await Promise.all(["/v1/tenants", "/v1/cells"].map(read));
  const overviews = await readOverviews(cells);
  const [overview, away] = [together(overviews), cells.length - overviews.length];
  const jobsOf = async (name) => ({ name, ...(await read(`/v1/batches?tenant=${name}&limit=${JOBS}`)) });
  const tenants = await (away ? thoseThatCome(names.map(jobsOf)) : Promise.all(names.map(jobsOf)));
  const jobs = tenants.flatMap((tenant) => tenant.jobs);
  const shown = (pinned && (await readPinned(away))) ?? mostTelling(jobs);
  const spans = shown ? await spansOf(shown, overview) : [];
  const verdicts = await readVerdicts(overviews, overview.verdicts);
  if (performance.now() > fleet.at + FLEET_PERIOD_MS) {
    fleet = { ...(await readFleet(overviews, away)), at: performance.now() };
  }

  $("main").hidden = false;
  showFigures(overview, jobs);
  showJobs(tenants, overview.now, shown, pin);
  showTimeline(shown, spans, overview.now);
  if (fleet.capacity) showCapacity(fleet.capacity, tenants);
  showFleet(fleet.workers);
  showVerdicts(verdicts, overview.now, pin);
  $("#follow").ariaPressed = !pinned;
  $("#follow").textContent = pinned ? "Follow live" : "Following live";
  const lacking = cells.map(({ cell }) => cell).filter((cell) => overviews.every((it) => it.cell !== cell));
  return away ? ["warn", `no answer from cell ${lacking.join(", ")}`] : ["good", leadership(cells, overview.epoch)];
}

function showFigures(overview, jobs) {
  const { jobs_proving, jobs_queued, jobs_held, jobs_blocking, requests, hedges } = overview;
  const times = jobs.map(tookMs).filter((ms) => ms != null);
  const ready = fleet.workers.filter((worker) => worker.state === "ready").length;
  const figures = [
    ["proving", jobs_proving, jobs_proving && "live"],
    ["queued", jobs_queued],
    ["held back", jobs_held, jobs_held && jobs_blocking && "warn"],
    ["failed", jobs_blocking, jobs_blocking && "bad"],
    ["recent median", times.length ? duration(median(times)) : "–"],
    ["recent slowest", times.length ? duration(Math.max(...times)) : "–"],
    ["hedged", requests ? `${((100 * hedges) / requests).toFixed(1)}%` : "–"],
    ["workers ready", ready.toLocaleString("en"), ready ? "good" : "bad"],
    ["convicted", overview.verdicts, overview.verdicts && "bad"],
  ];
  const figure = ([name, value, tone]) => el(`div.${tone || ""}`, null, el("dt", null, name), el("dd", null, value));
  fill($("#figures"), figures.map(figure));
}

function showContact(tone, text) {
  Object.assign($("#leader"), { className: tone, textContent: text });
  $("main").classList.toggle("stale", !["good", "warn"].includes(tone));
}

function askForToken(why) {
  showContact("gone", "not signed in");
  $("#refusal").textContent = why;
  $("#figures").replaceChildren();
  $("main").hidden = true;
  $("#login").hidden = false;
}

$("#follow").onclick = () => pin(null);
$("#login").onsubmit = (event) => {
  event.preventDefault();
  signIn(event.target.token.value.trim());
  wake();
};
onhashchange = () => {
  signInByAddress();
  wake();
};
document.onvisibilitychange = () => wake();

signInByAddress();
for (;;) {
  const start = performance.now();
  let signedIn = true;
  const woken = new Promise((resolve) => (wake = resolve));
  try {
    showContact(...(await refresh()));
    $("#login").hidden = true;
  } catch (error) {
    signedIn = !(error instanceof Unauthorized);
    if (signedIn) showContact("bad", `out of date: ${error.message}`);
    else askForToken(error.message);
  }
  // A leader that is slow to answer is asked less often.
  const pause = Math.min(PERIOD_MS + 2 * (performance.now() - start), 3000);
  if (signedIn && !document.hidden) setTimeout(wake, pause);
  await woken;
}

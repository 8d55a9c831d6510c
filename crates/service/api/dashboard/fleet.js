// The fleet: a tile for every worker, and a row for the few that most need a look.

import { $, count, el, explain, fill, short, table } from "./display.js";

/** The most worrying first. */
const STATES = ["faulty", "unresponsive", "draining", "working", "idle", "gone"];
const ROWS = 5;

let workers = [];
let only = null;

function stateOf({ state, connected, outstanding }) {
  if (state === "ready") return outstanding ? "working" : "idle";
  return state === "unresponsive" && !connected ? "gone" : state;
}

const tiles = $("#tiles");
const workerAt = (event) => workers[[...tiles.children].indexOf(event.target)];

explain(tiles, (event) => {
  const worker = workerAt(event);
  return worker && `${worker.address}\n${stateOf(worker)}, ${count(worker.answered, "answer")}, ${worker.late} late`;
});
tiles.onclick = (event) => {
  $("#search").value = workerAt(event)?.address ?? "";
  render();
};
$("#search").oninput = render;

export function showFleet(latest) {
  if (latest === workers) return;
  // By address, so that a tile stays where it is when its worker's state changes.
  workers = latest.sort((a, b) => a.address.localeCompare(b.address));
  render();
}

function render() {
  const wanted = $("#search").value.trim().toLowerCase();
  const matches = (worker) => worker.address.toLowerCase().includes(wanted) && (!only || stateOf(worker) === only);
  fill($("#states"), STATES.map(filter));
  tiles.style.setProperty("--tile", `${workers.length > 1500 ? 7 : workers.length > 300 ? 11 : workers.length > 60 ? 16 : 24}px`);
  fill(tiles, workers.map((worker) => el(`i.${stateOf(worker)}.${matches(worker) ? "" : "unmatched"}`)));

  const listed = workers.filter(matches).sort(byConcern);
  const headings = ["worker", "state", "speed", "threads", "in hand", "answered", "late", "keys", "peak memory"];
  const rest = `and ${count(listed.length - ROWS, "other")}, less late or less slow`;
  fill($("#workers"), [
    listed.length ? table(headings, listed.slice(0, ROWS).map(row)) : el("p.empty", null, "No workers."),
    ...(listed.length > ROWS ? [el("p.note", null, rest)] : []),
  ]);
}

function filter(state) {
  const members = workers.filter((worker) => stateOf(worker) === state).length;
  const onclick = () => {
    only = only === state ? null : state;
    render();
  };
  const properties = { onclick, ariaPressed: only === state };
  return el(`button.${state}`, properties, el("i"), el("b", null, members.toLocaleString("en")), ` ${state}`);
}

/** Convicts and those that have gone come last: nothing more can be done about them. */
function byConcern(a, b) {
  const rank = (worker) => ({ unresponsive: 0, draining: 1, gone: 3, faulty: 4 })[stateOf(worker)] ?? 2;
  return rank(a) - rank(b) || b.late - a.late || a.speed - b.speed;
}

function row(worker) {
  return [
    el("code", { title: worker.address }, short(worker.address)),
    el(`span.pill.${stateOf(worker)}`, null, stateOf(worker)),
    `${worker.speed.toFixed(2)}×`,
    worker.threads,
    worker.outstanding,
    worker.answered.toLocaleString("en"),
    worker.late,
    worker.cached_keys,
    `${Math.round(worker.peak_memory_bytes / 2 ** 20)} MiB`,
  ];
}

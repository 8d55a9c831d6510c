// The cores that are wanted and present, and how each tenant's times compare with its target.

import { $, duration, el, fill, median, table } from "./display.js";
import { tookMs } from "./jobs.js";

/** The service keeps no history, so the chart has what this page has seen of the last so long. */
const HISTORY_MS = 600e3;
const SERIES = ["present", "wanted"];

let history = [];

export function showCapacity(capacity, tenants) {
  if (capacity !== history.at(-1)?.capacity) {
    const at = performance.now();
    history = history.filter((reading) => reading.at > at - HISTORY_MS).map(({ at, cores }) => ({ at, cores }));
    history.push({ at, capacity, cores: SERIES.map((name) => capacity[`${name}_cores`]) });
    draw();
  }
  const entry = (name) => el(`span.${name}`, null, el("i"), el("b", null, capacity[`${name}_cores`].toLocaleString("en")), ` ${name}`);
  const doubt = capacity.confidence === "settled" ? [] : [el("span", null, "a new leader is learning the load")];
  fill($("#cores"), [...SERIES.map(entry), ...doubt]);

  const demands = new Map(capacity.tenants.map((demand) => [demand.tenant, demand]));
  const rows = tenants.filter(({ jobs }) => jobs.length).map(({ name, jobs }) => row(name, jobs, demands.get(name)));
  const headings = ["tenant", "target", "median", "slowest", "on target", "queued work", "wants cores"];
  fill($("#targets"), [rows.length ? table(headings, rows) : el("p.empty", null, "No tenant has had a job.")]);
}

function draw() {
  const [first, last] = [history[0].at, history.at(-1).at];
  const most = Math.max(1, ...history.flatMap(({ cores }) => cores));
  const x = (at) => (100 * (at - first)) / Math.max(last - first, 1);
  SERIES.forEach((name, series) => {
    const y = ({ cores }) => 100 - (100 * cores[series]) / most;
    const steps = `M0 ${y(history[0])}${history.map((reading) => `H${x(reading.at)}V${y(reading)}`).join("")}H100`;
    $(`#cores-chart .${name}`).setAttribute("d", name === "present" ? `${steps}V100H0Z` : steps);
  });
  $("#cores-scale").textContent = `0 to ${most.toLocaleString("en")} cores, over the last ${duration(last - first)}`;
}

function row(name, jobs, demand) {
  const [times, target] = [jobs.map(tookMs).filter((ms) => ms != null), demand?.target_ms];
  const time = (ms) => (times.length ? el(`span.time.${target && ms > target ? "warn" : ""}`, null, duration(ms)) : "–");
  const kept = times.filter((ms) => ms <= target).length;
  const tone = kept >= 0.99 * times.length ? "good" : kept >= 0.9 * times.length ? "warn" : "bad";
  return [
    name,
    target ? duration(target) : "–",
    time(median(times)),
    time(Math.max(...times)),
    target && times.length ? el(`span.pill.${tone}`, null, `${kept} of ${times.length}`) : "–",
    demand?.queued_core_seconds ? duration(1e3 * demand.queued_core_seconds) : "–",
    el("span", null, (demand?.wanted_cores ?? 0).toFixed(1), " ", demand?.limited && el("span.pill.warn", null, "at its limit")),
  ];
}

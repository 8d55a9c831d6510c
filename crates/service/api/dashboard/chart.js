// A job's story as a picture: a lane for each worker, and time from left to right.

import { duration, short } from "./display.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [76, 8, 26, 20];
/** Lanes share this height. Below NAMED, a lane is too thin for its worker's name. */
const [HEIGHT, TALLEST, NAMED] = [400, 30, 13];
/** However large the fleet, this many lanes with something to show keep their names. */
const ENLARGED = 12;
/** Drawn last, and never thinner than can be seen. */
const LOUD = ["lost", "hedge", "straggler", "lie"];
/** From the back. Of bars that overlap, the longest is in front, so that its label is whole. */
const layer = (span) => (span.kind === "wasted" ? -2 : LOUD.indexOf(span.kind)) * 1e6 + span.area[2];

function layOut(lanes) {
  const even = Math.min(HEIGHT / lanes.length, TALLEST);
  const enlarged = even >= NAMED ? 0 : Math.min(lanes.filter((lane) => lane.kind).length, ENLARGED);
  const rest = enlarged ? (HEIGHT - enlarged * (NAMED + 3)) / (lanes.length - enlarged) : even;
  let y = TOP;
  lanes.forEach((lane, n) => {
    Object.assign(lane, { y, height: n < enlarged ? NAMED + 3 : rest });
    y += lane.height;
  });
  return y;
}

/** Draws, and returns a function from a point to the span there. */
export function draw(canvas, story) {
  const [width, floor] = [canvas.clientWidth, layOut(story.lanes)];
  canvas.style.height = `${floor + BOTTOM}px`;
  [canvas.width, canvas.height] = [width * devicePixelRatio, (floor + BOTTOM) * devicePixelRatio];
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  const styles = getComputedStyle(canvas);
  const known = {};
  const colour = (name) => (known[name] ??= styles.getPropertyValue(`--${name}`));
  Object.assign(pen, { font: `11px ${colour("mono")}`, textBaseline: "middle" });

  const length = Math.max(story.to - story.from, 1);
  const x = (time) => LEFT + ((time - story.from) / length) * (width - LEFT - RIGHT);
  const box = (name, left, top, wide, high) => {
    pen.fillStyle = colour(name);
    pen.fillRect(left, top, wide, high);
  };
  const write = (name, text, left, middle, align = "left") => {
    Object.assign(pen, { fillStyle: colour(name), textAlign: align });
    pen.fillText(text, left, middle);
  };
  const heading = (name, text, { from, to }) => {
    const wide = Math.max(x(to) - x(from) - 1, 1);
    box(name, x(from), TOP - 8, wide, 3);
    const fits = pen.measureText(text).width < wide;
    if (fits) write(name === "lie" ? name : "dim", text, x(from) + wide / 2, 8, "center");
  };

  const tick = roundUp(length / 8);
  for (let time = 0; time <= length; time += tick) {
    const left = x(story.from + time);
    box("line", left, TOP, 1, floor - TOP + 3);
    if (left < width - 28) write("dim", time ? duration(time) : "0", left, floor + 13, "center");
  }
  const stretches = [];
  for (const barrier of story.barriers) {
    const last = stretches.at(-1);
    if (last?.step === barrier.step) last.to = barrier.to;
    else stretches.push({ ...barrier });
  }
  for (const stretch of stretches) heading(stretch.kind, stretch.step, stretch);
  for (const blame of story.blames) {
    heading("lie", "blame", blame);
    pen.globalAlpha = 0.13;
    box("lie", x(blame.from), TOP - 5, x(blame.to) - x(blame.from), floor - TOP + 5);
    pen.globalAlpha = 1;
  }

  const thin = story.lanes.filter((lane) => lane.height < NAMED);
  if (thin.length) write("dim", `${thin.length} ${thin.length < story.lanes.length ? "more" : "in all"}`, 0, (thin[0].y + floor) / 2);
  for (const lane of story.lanes) {
    const gap = lane.height >= NAMED ? lane.height / 4 : lane.height > 3 ? 1 : 0;
    if (lane.height >= NAMED) write(lane.kind ?? "dim", short(lane.worker), 0, lane.y + lane.height / 2);
    for (const span of lane.spans) {
      const least = LOUD.includes(span.kind) ? 4 : 1;
      const [wide, high] = [Math.max(x(span.end) - x(span.begin) - 1, least), Math.max(lane.height - gap, least / 2)];
      span.area = [x(span.begin), lane.y + gap / 2, wide, high];
    }
  }
  for (const span of story.spans.toSorted((a, b) => layer(a) - layer(b))) {
    const [left, top, wide, high] = span.area;
    pen.globalAlpha = span.outcome === "pending" && span.kind !== "straggler" ? 0.55 : 1;
    box(span.kind, left, top, wide, high);
    pen.globalAlpha = 1;
    if (span.kind === "hedge") {
      const from = span.relieves.area[1] + span.relieves.area[3] / 2;
      box("hedge", left, from, 1, top + high / 2 - from);
    } else if (span.hedge && span.outcome === "answered" && high >= NAMED / 2) {
      box("hedge", left, top + high - 2, wide, 2);
    }
    if (span.kind === "lie") {
      Object.assign(pen, { strokeStyle: colour("lie"), lineWidth: 2 });
      pen.strokeRect(left - 3, top - 3, wide + 6, high + 6);
    }
    const fits = high >= NAMED - 2 && pen.measureText(span.kind).width + 8 < wide;
    if (fits && LOUD.includes(span.kind)) write("page", span.kind, left + 4, top + high / 2 + 1);
  }

  const under = (px, py) => ({ area: [left, top, wide, high] }) => px >= left && px <= left + wide + 1 && py >= top && py <= top + high;
  return (px, py) => story.spans.filter(under(px, py)).sort((a, b) => layer(b) - layer(a))[0];
}

/** To 1, 2 or 5 times a power of ten. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= value);
}

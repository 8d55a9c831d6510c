// Elements and words. Text from the service only ever becomes a text node.

export const $ = (selector) => document.querySelector(selector);

/** `name` is a tag and classes, as "div.job.failed". Children that are false or null are left out. */
export function el(name, properties, ...children) {
  const [tag, ...classes] = name.split(".");
  const { style = {}, ...rest } = properties ?? {};
  const element = Object.assign(document.createElement(tag), rest);
  element.classList.add(...classes.filter(Boolean));
  for (const [key, value] of Object.entries(style)) element.style.setProperty(key, value);
  element.append(...children.flat().filter((child) => child !== false && child != null));
  return element;
}

let pressing = false;
addEventListener("pointerdown", () => (pressing = true));
for (const end of ["pointerup", "pointercancel", "blur"]) addEventListener(end, () => (pressing = false));

/** Replaces only what differs, and nothing during a click, so that refreshing loses no click or focus. */
export function fill(parent, children) {
  if (pressing) return;
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

export function table(headings, rows) {
  const row = (tag, cells) => el("tr", null, cells.map((cell) => el(tag, null, cell)));
  return el("table", null, row("th", headings), rows.map((cells) => row("td", cells)));
}

/** Shows what `describe(event)` says beside the pointer. */
export function explain(element, describe) {
  const tip = $("#tip");
  element.onmouseleave = () => (tip.hidden = true);
  element.onmousemove = (event) => {
    tip.textContent = describe(event) ?? "";
    tip.hidden = !tip.textContent;
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
    tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 4)}px`;
  };
}

export const short = (address) => address.slice(0, 8);
export const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;
export const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];

export function duration(ms) {
  if (ms < 1000) return `${Math.round(Math.max(ms, 0))} ms`;
  const [size, unit] = ms < 120e3 ? [1e3, "s"] : ms < 7200e3 ? [60e3, "min"] : [3600e3, "h"];
  return `${+(ms / size).toFixed(ms < 100 * size ? 1 : 0)} ${unit}`;
}

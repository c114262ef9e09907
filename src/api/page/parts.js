// Elements and units. Text is only ever inserted as text, so a member's name cannot inject anything.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const legend = (entries) =>
  html("p", { class: "legend" }, entries.map(({ tint, label }) => html("span", { class: `dot ${tint}` }, label)));

function prefixed(value, unit) {
  let step = 0;
  for (; value >= 999.5 && step < 4; ++step) value /= 1000;
  return `${step ? Number(value.toPrecision(3)) : Math.round(value)} ${["", "k", "M", "G", "T"][step]}${unit}`;
}
export const bytes = (count) => prefixed(Number(count), "B");
export const rate = (perSecond) => prefixed(perSecond, "B/s");
export const link = (bytesPerSecond) => prefixed(8 * bytesPerSecond, "bit/s");
export const percent = (fraction) => `${Math.round(100 * fraction)}%`;

export function time(seconds) {
  const units = [[172800, 86400, "d"], [7200, 3600, "h"], [120, 60, "min"], [1, 1, "s"], [0, 0.001, "ms"]];
  const [, size, unit] = units.find(([from]) => seconds >= from);
  const value = seconds / size;
  return `${value < 10 ? Number(value.toPrecision(2)) : Math.round(value)} ${unit}`;
}

// The next of 1, 2, 3, 4, 6, 8, 10, 20 and so on: the end of a scale whose half is round too.
export function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((step) => step * magnitude >= value);
}

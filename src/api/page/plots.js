// Goodput, latency and lag over the last minutes.
import { bytes, html, legend, percent, rate, roundUp, svg, time } from "./parts.js";

const [WIDTH, HEIGHT, LEFT, BOTTOM] = [460, 138, 54, 120];

function plot(history, unit, least, series) {
  const end = history.at(-1)?.time ?? 0;
  const span = Math.max(30, end - (history[0]?.time ?? 0));
  const top = roundUp(Math.max(least, ...series.flatMap(({ key }) => history.map((sample) => sample[key]))));
  const x = (at) => WIDTH - ((WIDTH - LEFT) * (end - at)) / span;
  const y = (value) => BOTTOM - ((BOTTOM - 6) * value) / top;

  const axes = [0, top / 2, top].flatMap((value) => [
    svg("path", { class: "grid", d: `M${LEFT} ${y(value)}H${WIDTH}` }),
    svg("text", { x: LEFT - 8, y: y(value) + 3, "text-anchor": "end" }, value ? unit(value) : "0"),
  ]);
  axes.push(svg("text", { x: LEFT, y: HEIGHT - 3 }, `${time(span)} ago`));
  axes.push(svg("text", { x: WIDTH, y: HEIGHT - 3, "text-anchor": "end" }, "now"));

  const traces = series.flatMap(({ key, tint }, index) => {
    const points = history.filter((sample) => sample[key] !== null).map((sample) => [x(sample.time), y(sample[key])]);
    if (!points.length) return [];
    const line = `M${points.join("L")}`;
    const area = svg("path", { class: `area ${tint}`, d: `${line}V${BOTTOM}H${points[0][0]}Z` });
    return [...(index ? [] : [area]), svg("path", { class: `trace ${tint}`, d: line })];
  });
  return [svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}` }, axes, traces), legend(series)];
}

const card = (title, figure, note, body) =>
  html("article", { class: "card" },
    html("h2", {}, title), html("p", { class: "figure" }, figure, html("small", {}, note)), body);

export function plots(history) {
  // The headline figures are means of five seconds, so that they can be read.
  const recent = (key) => {
    const values = history.slice(-5).map((sample) => sample[key]).filter((value) => value !== null);
    return values.length ? values.reduce((sum, value) => sum + value) / values.length : null;
  };
  const [goodput, optimum, confirm] = ["goodput", "optimum", "confirm"].map(recent);
  const verdict = goodput < optimum ? `${percent(goodput / optimum)} of the optimum, net of overhead`
    : goodput ? "at the optimum" : "nothing is offered";
  return [
    card("Goodput", rate(goodput ?? 0), verdict,
      plot(history, rate, 1000, [
        { key: "goodput", tint: "blue", label: "all streams, as they arrive here" },
        { key: "optimum", tint: "faint", label: "what the links can carry of the offers" },
      ])),
    card("Latency", confirm === null ? "–" : time(confirm), "until every member has confirmed a batch",
      plot(history, time, 0.01, [
        { key: "confirm", tint: "blue", label: "receipt to confirmed by all" },
        { key: "save", tint: "violet", label: "request to receipt" },
        { key: "round_trip", tint: "faint", label: "round trip planned for" },
      ])),
    card("Lag", bytes(recent("behind") ?? 0), "known to exist, and not here yet",
      plot(history, bytes, 1000, [
        { key: "behind", tint: "blue", label: "this node lacks" },
        { key: "unheld", tint: "violet", label: "the slowest member has not confirmed of ours" },
      ])),
  ];
}

// This node in the middle, and the others as far out as their round trips are long.
import { bytes, html, legend, percent, rate, roundUp, svg, time } from "./parts.js";

const [INNER, OUTER, EDGE] = [48, 172, 240];
const NAMES_MAX = 90;

// Bent to one side, so that the flows to and from a member do not cover each other.
function flow([x, y], bend, width, tint) {
  const d = `M0 0Q${x / 2 - bend * y} ${y / 2 + bend * x} ${x} ${y}`;
  return svg("path", { class: `flow ${tint}`, d, "stroke-width": 0.7 + 4 * width });
}

function name(member, turn, active) {
  const left = turn > 0.5;
  const transform = `rotate(${360 * turn - 90}) translate(${OUTER + 10} 0) rotate(${left ? 180 : 0})`;
  return svg("text", { class: active ? "active" : "", transform, dy: 3, "text-anchor": left ? "end" : "start" },
    member.name.length > 12 ? `${member.name.slice(0, 11)}…` : member.name);
}

function map(peers) {
  const most = (key) => Math.max(1e-3, ...peers.map((member) => member[key]));
  const [reach, share, relayed] = [roundUp(most("round_trip_seconds")), most("relay_share"), most("relayed_for_rate")];
  const radius = (seconds) => INNER + (OUTER - INNER) * Math.sqrt(seconds / reach);

  const [rings, flows, sites, names] = [[], [], [], []];
  for (const seconds of [reach / 10, reach / 2, reach]) {
    rings.push(svg("circle", { class: "grid", r: radius(seconds) }));
    names.push(svg("text", { y: 11 - radius(seconds), "text-anchor": "middle" }, time(seconds)));
  }
  peers.forEach((member, index) => {
    // A gap at the top is left for the scale.
    const turn = 0.03 + (0.94 * (index + 0.5)) / peers.length;
    const distance = radius(member.round_trip_seconds || reach);
    const at = [distance * Math.sin(2 * Math.PI * turn), -distance * Math.cos(2 * Math.PI * turn)];
    const spoke = { class: "grid", d: `M0 ${-distance}V${-OUTER - 6}`, transform: `rotate(${360 * turn})` };
    const active = member.relay_share > 0 || member.relayed_for_rate > 0;
    if (member.relay_share > 0) flows.push(flow(at, 0.12, member.relay_share / share, "blue"));
    if (member.relayed_for_rate > 0) flows.push(flow(at, -0.12, member.relayed_for_rate / relayed, "violet"));
    const site = { class: `site concern-${member.condition.concern}`, cx: at[0], cy: at[1], r: active ? 4.5 : 3.5 };
    sites.push(svg("circle", site, svg("title", {}, `${member.name}: ${member.condition.name}`)));
    if (peers.length > NAMES_MAX && member.relay_share < share / 4) return;
    rings.push(svg("path", spoke));
    names.push(name(member, turn, active));
  });
  return svg("svg", { viewBox: `${-EDGE} ${-EDGE} ${2 * EDGE} ${2 * EDGE}` },
    rings, flows, sites, names, svg("circle", { class: "site blue", r: 9 }));
}

export function relays(status) {
  const peers = status.members.filter((member) => member.id !== status.member);
  const total = (key) => peers.reduce((sum, member) => sum + member[key], 0);
  const count = (key) => peers.filter((member) => member[key] > 0).length;
  const facts = {
    "Our stream": count("relay_share")
      ? `${percent(total("relay_share"))} through ${count("relay_share")} of the others` : "sent directly",
    "We relay": count("relayed_for_rate")
      ? `${rate(total("relayed_for_rate"))} for ${count("relayed_for_rate")} of the others` : "nothing",
    "Relay queue": time(status.relay_queue_seconds),
    "Waiting for admission": bytes(status.waiting_bytes),
    "Origin log": `${bytes(status.origin_log_bytes)}, ${bytes(status.origin_log_free_bytes)} free`,
    "Replicas": `${bytes(status.replica_bytes)}, ${bytes(status.replica_free_bytes)} free`,
  };
  return [
    map(peers),
    legend([{ tint: "blue", label: "relays our stream" }, { tint: "violet", label: "we relay its stream" }]),
    html("dl", {}, Object.entries(facts).flatMap(([term, text]) => [html("dt", {}, term), html("dd", {}, text)])),
  ];
}

import { html, link, percent, rate, time } from "./parts.js";

const HEADINGS = ["Member", "Version", "Round trip", "Uplink", "Downlink", "Fair rate", "Committed"];

function gauge(text, part, whole, tint, meaning) {
  if (!whole) return html("td", {}, "–");
  const level = html("i", {});
  level.style.width = percent(Math.min(1, part / whole));
  const title = `${percent(part / whole)} ${meaning}`;
  return html("td", { title }, text, html("span", { class: `bar ${tint}` }, level));
}

function committed(member) {
  const [done, here] = [member.next_committed, member.next_sequence].map((next) => Math.max(next, 1) - 1);
  return html("td", { title: `${here - done} more batches wait for votes` }, done.toLocaleString("en"));
}

function row(member, self) {
  const { name, concern } = member.condition;
  return html("tr", { class: member.id === self ? "self" : "" },
    html("td", { class: `dot concern-${concern}` }, member.name, concern ? html("em", {}, name) : ""),
    html("td", {}, member.version || "–"),
    html("td", {}, member.round_trip_seconds ? time(member.round_trip_seconds) : "–"),
    gauge(link(member.uplink_rate), member.uplink_used_rate, member.uplink_rate, "blue", "in use"),
    gauge(link(member.downlink_rate), member.downlink_used_rate, member.downlink_rate, "blue", "in use"),
    gauge(rate(member.fair_rate), member.fair_rate, member.demand_rate, "violet", "of what it offers"),
    committed(member));
}

// Side by side, sixty members fit on one screen.
export function members(status) {
  const rows = status.members.map((member) => row(member, status.member));
  const half = Math.ceil(rows.length / 2);
  return (rows.length > 24 ? [rows.slice(0, half), rows.slice(half)] : [rows]).map((part) =>
    html("table", {},
      html("thead", {}, html("tr", {}, HEADINGS.map((heading) => html("th", {}, heading)))), html("tbody", {}, part)));
}

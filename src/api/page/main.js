import { members } from "./members.js";
import { html, time } from "./parts.js";
import { plots } from "./plots.js";
import { relays } from "./relays.js";

const show = (id, ...content) => document.getElementById(id).replaceChildren(...content.flat());

function showState(text, concern) {
  show("state", text.replace("_", " "));
  document.getElementById("state").className = `pill concern-${concern}`;
}

function render({ status, answers, conditions, history }) {
  status.members.forEach((member, index) => (member.condition = conditions[index]));
  document.title = `${status.member_name} · Tallyrun`;
  show("name", status.member_name);
  showState(status.state, !status.ready ? 2 : status.state === "serving" ? 0 : 1);
  show("facts", `${status.members.length} members · roster ${status.roster_version} · up ${time(status.uptime_seconds)}`);
  show("answers", answers.map(({ question, text, concern }) =>
    html("article", { class: "card" }, html("h2", { class: `dot concern-${concern}` }, question), html("p", {}, text))));
  show("plots", plots(history));
  show("map", relays(status));
  show("members", members(status));
}

async function refresh() {
  const data = await fetch("status.json", { signal: AbortSignal.timeout(5000) })
    .then((response) => response.json())
    .catch(() => null);
  setTimeout(refresh, 1000);
  // Old figures must not pass for present ones.
  document.body.classList.toggle("stale", !data);
  data ? render(data) : showState("not answering", 2);
}

refresh();

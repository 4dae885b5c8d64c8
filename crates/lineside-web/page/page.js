// The plain page. Whatever comes from the bus is only ever set as text.

import { follow } from "./lineside.js";

const MOST_KEYS = 500;
const MOST_MESSAGES = 100;
const MOST_NOTICES = 20;
const MOST_CHARACTERS = 2000;

const byId = (id) => document.getElementById(id);
const brief = (text) => (text.length > MOST_CHARACTERS ? `${text.slice(0, MOST_CHARACTERS)}…` : text);
const shown = (text, base64) => brief(text ?? `base64: ${base64}`);

function say(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

// Each row is its class and the text of its cells.
function fill(body, rows) {
  rows.forEach(([look, ...texts], index) => {
    const row = body.rows[index] ?? body.insertRow();
    row.className = look;
    texts.forEach((text, column) => say(row.cells[column] ?? row.insertCell(), text));
  });
  while (body.rows.length > rows.length) body.deleteRow(-1);
}

function verdict(view) {
  if (!view.isConnected) return "Not live: lineside web does not answer in time";
  if (view.waitingFor.length > 0) return `Not live: waiting for ${view.waitingFor.join(", ")}`;
  return view.isLive ? "Live" : "Not live: a feed is behind, or cannot be heard";
}

function describe({ event, first, last, cause }) {
  if (event === "reconnected") return "The page has reconnected, and may have missed messages";
  if (event !== "loss") return event.replaceAll("_", " ");
  return last === null ? `May have LOST messages from ${first} on (${cause})` : `LOST messages ${first} to ${last} (${cause})`;
}

// Newest first. Each kind has room of its own, so that a busy feed does not push a loss out of sight.
let [messages, notices, losses] = [[], [], []];

function log(events) {
  const time = new Date().toLocaleTimeString();
  const latest = (isChosen, most) => events.filter(isChosen).slice(-most).reverse();
  const message = (it) => ["", time, it.topic, shown(it.payload, it.payload_base64), it.publisher];
  const notice = (it) => ["notice", time, it.topic ?? it.stream ?? "", describe(it), it.publisher ?? ""];
  const isMessage = (it) => it.event === "message" && it.topic.includes(byId("filter").value);
  const isLoss = (it) => ["loss", "blackout", "reconnected"].includes(it.event);
  const isNotice = (it) => !isLoss(it) && !["message", "behind", "current", "new_epoch", "hearing"].includes(it.event);
  messages = [...latest(isMessage, MOST_MESSAGES).map(message), ...messages].slice(0, MOST_MESSAGES);
  notices = [...latest(isNotice, MOST_NOTICES).map(notice), ...notices].slice(0, MOST_NOTICES);
  losses = [...latest(isLoss, MOST_NOTICES).map(notice), ...losses].slice(0, MOST_NOTICES);
}

follow((view, events) => {
  const [filter, chosen] = [byId("filter").value, []];
  for (const entry of view.entries()) {
    if (chosen.length === MOST_KEYS) break;
    if (entry.topic.includes(filter) || entry.key.includes(filter)) chosen.push(entry);
  }
  const order = (a, b) => (a < b ? -1 : a > b ? 1 : 0);
  chosen.sort((a, b) => order(a.topic, b.topic) || order(a.key, b.key));
  const row = (it) => {
    const standing = it.is_live ? "live" : "stale";
    return [standing, it.topic, it.key, shown(it.value, it.value_base64), it.publisher, standing];
  };
  fill(byId("state"), chosen.map(row));
  say(byId("count"), chosen.length < view.size ? `${chosen.length} of ${view.size} keys` : `${view.size} keys`);
  log(events);
  fill(byId("messages"), [...losses, ...notices, ...messages]);
  byId("messages").className = view.isLive ? "" : "stale";
  byId("verdict").parentNode.className = view.isLive ? "live" : "";
  say(byId("verdict"), verdict(view));
});

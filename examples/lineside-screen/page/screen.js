// Draws whatever the desk holds. The page knows nothing of the railway, not even where the track runs.

import { follow } from "./lineside.js";

const byId = (id) => document.getElementById(id);
const titled = (name) => name[0].toUpperCase() + name.slice(1);
const side = (value) => (value.is_up ? 1 : -1);

// For each kind of entry: its shape, its classes, and the layer that it lies in, if that is not named as the kind.
const SYMBOLS = {
  track: ({ value }) => ({ shape: `<polyline points="${withJoints(value.path)}"/>`, look: value.state, layer: value.state }),
  station: ({ value }) => ({
    shape: `<g transform="translate(0 ${-27 * side(value)})"><rect x="-50" y="-11" width="100" height="22" rx="4"/><text/></g>`,
    text: value.name,
  }),
  signal: ({ value }) => ({
    shape: `<g transform="scale(${side(value)})"><path d="M0 -6 V-21 H6"/><circle cx="12" cy="-21" r="6"/></g>`,
    look: value.aspect,
  }),
  train: ({ key, value }) => ({
    shape: `<path transform="scale(${side(value)})" d="M-26 -11 H23 L33 0 L23 11 H-26 Z"/><text/>`,
    look: `class-${key[0]}`,
    text: key,
  }),
};

// Leaves a gap at each end of a section, as on a real panel.
function withJoints(path) {
  const inset = ([x, y], [toX, toY]) => {
    const share = 1.5 / Math.hypot(toX - x, toY - y);
    return [x + (toX - x) * share, y + (toY - y) * share];
  };
  return [inset(path[0], path[1]), ...path.slice(1, -1), inset(path.at(-1), path.at(-2))].join(" ");
}

const drawn = new Map();

function drawEntries(entries) {
  const gone = new Set(drawn.keys());
  for (const entry of entries) {
    const id = `${entry.box} ${entry.kind} ${entry.key}`;
    const { shape, text, look = "", layer = entry.kind } = SYMBOLS[entry.kind](entry);
    if (!gone.delete(id)) {
      const element = document.createElementNS("http://www.w3.org/2000/svg", "g");
      element.innerHTML = shape;
      element.dataset.box = entry.box;
      if (text) element.querySelector("text").textContent = text;
      drawn.set(id, element);
    }
    const element = drawn.get(id);
    element.setAttribute("class", `${entry.kind} ${look} ${entry.is_live ? "live" : "stale"}`);
    if (entry.value.at) element.style.transform = `translate(${entry.value.at[0]}px, ${entry.value.at[1]}px)`;
    if (element.parentNode !== byId(layer)) byId(layer).append(element);
  }
  for (const id of gone) {
    drawn.get(id).remove();
    drawn.delete(id);
  }
}

// Says whether all of the area is live.
function drawArea({ name, is_running }, entries) {
  if (!byId(name)) {
    byId("areas").insertAdjacentHTML("beforeend", `<section id="${name}"><h2>${name}</h2><p class="standing"></p><button></button></section>`);
  }
  const own = entries.filter((entry) => entry.box === name);
  const isLive = own.length > 0 && own.every((entry) => entry.is_live);
  byId(name).className = `area ${isLive ? "live" : "stale"}`;
  say(byId(name).querySelector(".standing"), isLive ? "live" : own.length > 0 ? "stale" : "never heard");
  const button = byId(name).querySelector("button");
  is_running ? offer(button, "Kill the box", `kill/${name}`) : offer(button, "Start it again", `start/${name}`, "cure");
  return isLive;
}

function say(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function offer(button, text, path, look = "") {
  say(button, text);
  button.className = look;
  button.onclick = () => order(path);
}

function draw({ boxes, members, is_cut, is_lan_cut }, view, entries) {
  let trouble = view.isConnected ? undefined : "The desk does not answer";
  drawEntries(entries);
  const stale = boxes.filter((box) => !drawArea(box, entries)).map((box) => titled(box.name));
  if (stale.length > 0) trouble ??= `Not live: ${stale.join(", ")}`;
  if (!view.isComplete) trouble ??= "Not complete";
  byId("verdict").className = trouble ? "" : "live";
  say(byId("verdict"), trouble ?? "Complete and live");
  say(byId("joined"), restart.tookMs === undefined ? "" : `This desk had the whole railway ${restart.tookMs} ms after it started`);
  offer(byId("new-desk"), "Restart the desk", "new-desk");
  is_cut ? offer(byId("cable"), "Plug it back in", "mend", "cure") : offer(byId("cable"), "Pull the desk's cable", "cut");
  for (const { name, is_running } of members) {
    const [button, who] = [byId(`member-${name}`), `members ${titled(name)}`];
    is_running ? offer(button, `Kill ${who}`, `kill/${name}`) : offer(button, `Start ${who}`, `start/${name}`, "cure");
  }
  ["a", "b"].forEach((lan, index) => {
    const [button, name] = [byId(`lan-${lan}`), `LAN ${titled(lan)}`];
    is_lan_cut[index] ? offer(button, `Mend ${name}`, `mend/${lan}`, "cure") : offer(button, `Cut ${name}`, `cut/${lan}`);
  });
}

// How the faults stand, as of the last order. The desk is told nothing of them, and they only label the buttons.
let stage;
// When the desk was last restarted, and how long it then took to have the whole railway.
let restart;

async function order(path) {
  if (path === "new-desk") restart = { at: performance.now(), hasBegun: false };
  stage = await (await fetch(path, { method: "POST" })).json();
  restart.hasBegun = true;
}

// Opening the page starts a desk that knows nothing, as at the start of a shift.
await order("new-desk");
follow((view) => {
  if (restart.hasBegun && view.isComplete) restart.tookMs ??= Math.round(performance.now() - restart.at);
  const entries = [...view.entries()].map(({ publisher, topic, key, value, is_live }) => {
    return { box: publisher, kind: topic.split(".").at(-1), key, value: JSON.parse(value), is_live };
  });
  draw(stage, view, entries);
});

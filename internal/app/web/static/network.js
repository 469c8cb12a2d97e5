// The network view of `murmur up`. A peer on its own has no such routes, and the view stays hidden.
import { call, explain } from "./api.js";
import { button, byId, count, repeat, setText, showError } from "./dom.js";
import { drawRing, peerName, startRing } from "./ring.js";

const refreshMs = 1000;

// Each action, with the states of a peer in which it makes sense.
const actions = [
  { action: "pause", label: "Pause", states: ["running"] },
  { action: "resume", label: "Resume", states: ["paused"] },
  { action: "kill", label: "Kill", states: ["running", "paused"] },
  { action: "restart", label: "Restart", states: ["killed", "exited"] },
];

let view = null;
let shards = [];
let chosen = null;

export function startNetwork() {
  startRing();
  for (const each of actions) {
    each.button = button(each.label, () => control(each.action), { id: each.action });
    byId("peer-controls").append(each.button);
  }
  byId("event").addEventListener("click", startEvent);
  document.addEventListener("shards", ({ detail }) => {
    shards = detail;
    draw();
  });
  draw();
  repeat(refreshMs, refresh);
}

/** The view widens the page, so it is loaded before that shows. Or the buttons would jump from under a click. */
export async function loadNetwork() {
  view = await call("GET", "/v1/network");
}

async function refresh() {
  try {
    await loadNetwork();
  } catch (error) {
    return error.code !== "not_found"; // other failures show in the header, and may pass
  }
  draw();
  return true;
}

function draw() {
  if (!view) return;
  const { peers, event } = view;
  const peer = peers[chosen];
  if (byId("network").hidden) byId("network").append(byId("advice"));
  byId("network").hidden = false;
  const running = peers.filter(({ state }) => state === "running").length;
  setText(byId("network-title"), `Local network · ${running} of ${peers.length} peers running`);
  drawRing({ peers, shards, chosen, onChoose });

  const busiest = Math.max(...peers.map((each) => each.upload_bits_per_second));
  setText(byId("chosen-peer"), peer ? describe(peer) : `The busiest peer sends ${bitRate(busiest)}. Choose one to pause or kill it.`);
  const focused = actions.find((each) => each.button === document.activeElement)?.button;
  for (const each of actions) each.button.hidden = !each.states.includes(peer?.state);
  if (focused?.hidden) actions.find((each) => !each.button.hidden)?.button.focus();

  setText(byId("event"), event ? `Follow ${event.tag}` : "Start a breaking event");
  setText(byId("event-state"), event ? `${Math.max(0, Math.ceil((Date.parse(event.ends) - Date.now()) / 1000))} s left` : "");
}

function onChoose(index) {
  chosen = index;
  draw();
}

function describe(peer) {
  const facts = peer.state === "running"
    ? [peer.role.replace("-", " "), count(peer.postings, "posting"), bitRate(peer.upload_bits_per_second)]
    : [peer.state];
  return [`${peerName(peer)} (${peer.peer.slice(0, 8)})`, ...facts].join(" · ");
}

const bitRate = (bits) => (bits < 1e6 ? `${Math.round(bits / 1e3)} kbit/s` : `${(bits / 1e6).toFixed(1)} Mbit/s`);

/** Returns the reply, or undefined after showing why there is none. */
async function command(path) {
  setText(byId("network-error"), "");
  try {
    const reply = await call("POST", `/v1/network/${path}`);
    await refresh();
    return reply;
  } catch (error) {
    showError(byId("network-error"), explain(error));
  }
}

async function control(action) {
  // Searching again shows at once who answers now.
  if (await command(`peers/${chosen}/${action}`)) document.dispatchEvent(new Event("searchagain"));
}

async function startEvent() {
  const event = await command("event");
  if (event) location.hash = new URLSearchParams({ posts: event.tag });
}

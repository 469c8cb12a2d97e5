// Mutes keys. The peer leaves them out of later answers, and what is on the screen folds up in place.
import { addActivity } from "./activity.js";
import { call } from "./api.js";
import { button, byId, element, keepingPlace, setText } from "./dom.js";
import { fingerprint, nameLabel } from "./names.js";

let muted = new Set();
let changes = 0; // counts those made here, which a list that was asked for earlier may lack

export const isMuted = (key) => muted.has(key);

export const isAnyoneMuted = () => muted.size > 0;

export async function loadMuted() {
  const asked = changes;
  const { keys } = await call("GET", "/v1/muted");
  if (asked === changes) setAll(new Set(keys));
}

/** Whichever program has unmuted a key, the list now lacks its posts. */
function setAll(keys) {
  const isAnyUnmuted = [...muted].some((key) => !keys.has(key));
  const hasGrown = keys.size > muted.size;
  muted = keys;
  drawAll();
  if (isAnyUnmuted) document.dispatchEvent(new Event("searchagain"));
  else if (hasGrown) document.dispatchEvent(new Event("redraw"));
}

export const muteButton = (key) => button(isMuted(key) ? "Unmute" : "Mute", () => setMuted(key, !isMuted(key)), { class: "plain mute" });

/** Makes a card that holds a muteButton show whether its key is muted. */
export function mutable(key, card) {
  card.dataset.author = key;
  return drawMute(card);
}

export function drawMute(card) {
  const control = card.querySelector(".mute");
  card.classList.toggle("muted", isMuted(card.dataset.author));
  if (control) setText(control, isMuted(card.dataset.author) ? "Unmute" : "Mute");
  return card;
}

const drawAll = () => keepingPlace(byId("results"), () => document.querySelectorAll("[data-author]").forEach(drawMute));

async function setMuted(key, mute) {
  try {
    await call(mute ? "PUT" : "DELETE", `/v1/muted/${key}`);
  } catch (error) {
    return addActivity(fingerprint(key)).fail(error, `Could not ${mute ? "mute" : "unmute"}.`);
  }
  changes++;
  setAll(new Set(mute ? [...muted, key] : [...muted].filter((other) => other !== key)));
}

export async function listMuted() {
  await loadMuted().catch(() => {}); // those that were known before will do
  byId("muted-section").hidden = muted.size === 0;
  byId("muted").replaceChildren(...[...muted].map((key) => mutable(key, element("li", { class: "row" }, nameLabel(key), muteButton(key)))));
}

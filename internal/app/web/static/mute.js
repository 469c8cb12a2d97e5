// Mutes keys for the chosen identity. The peer leaves them out of later answers, and what is on the screen folds up in place.
import { addActivity } from "./activity.js";
import { call } from "./api.js";
import { button, byId, element, keepingPlace, setText, unlessDoubled } from "./dom.js";
import { chosenName } from "./identity.js";
import { fingerprint, nameLabel } from "./names.js";

let mutes = { keys: [], follows: [] }; // its own, and the lists that it follows
let muted = new Set(); // all of those
let changes = 0; // counts those made here, which a list that was asked for earlier may lack

export const isMuted = (key) => muted.has(key);

export const isAnyoneMuted = () => muted.size > 0;

export const ownMutes = () => mutes.keys;

export const followedLists = () => mutes.follows;

export async function loadMuted() {
  const [asked, as] = [changes, chosenName()];
  const loaded = await call("GET", "/v1/muted", { query: { as } }).catch((error) => {
    if (error.code !== "not_found") throw error;
    return { keys: [], follows: [] }; // the identity has been removed
  });
  if (asked !== changes || as !== chosenName()) return;
  mutes = loaded;
  setAll(new Set([...loaded.keys, ...loaded.follows.flatMap(({ keys }) => keys)]));
}

document.addEventListener("identity", () => loadMuted().catch(() => {})); // the next poll will do

/** Whichever program has unmuted a key, the list now lacks its posts. */
function setAll(keys) {
  const isAnyUnmuted = [...muted].some((key) => !keys.has(key));
  const hasGrown = keys.size > muted.size;
  muted = keys;
  drawAll();
  if (isAnyUnmuted) document.dispatchEvent(new Event("searchagain"));
  else if (hasGrown) document.dispatchEvent(new Event("redraw"));
}

export const muteButton = (key) =>
  button(isMuted(key) ? "Unmute" : "Mute", unlessDoubled(() => setMuted(key, !isMuted(key))), { class: "plain mute" });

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
  const as = chosenName();
  try {
    await call(mute ? "PUT" : "DELETE", `/v1/muted/${key}`, { query: { as } });
  } catch (error) {
    return addActivity(fingerprint(key)).fail(error, `Could not ${mute ? "mute" : "unmute"}.`);
  }
  if (as !== chosenName()) return;
  changes++;
  const changed = (keys) => [...keys.filter((other) => other !== key), ...(mute ? [key] : [])];
  mutes.keys = changed(mutes.keys);
  setAll(new Set(changed([...muted])));
}

/** Fills a list with the keys that the identity has muted itself. */
export function drawMutes(list) {
  list.replaceChildren(...mutes.keys.map((key) => mutable(key, element("li", { class: "row" }, nameLabel(key), muteButton(key)))));
}

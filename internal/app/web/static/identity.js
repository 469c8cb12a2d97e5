// The signing keys on this peer or from a file, and which of them the member is using.
import { call } from "./api.js";
import { element } from "./dom.js";
import { keep, kept } from "./kept.js";
import { fingerprint } from "./names.js";

/** @typedef {{name: string, key?: string, isOwn?: boolean}} Identity */

const chosenKey = "murmur-identity";
export const defaultName = "default"; // the peer makes it on first use

let identities = [];
let [asked, answered] = [0, 0];

// A new tab starts with the latest choice, and from then on keeps its own.
sessionStorage.setItem(chosenKey, sessionStorage.getItem(chosenKey) ?? localStorage.getItem(chosenKey) ?? defaultName);

export async function loadIdentities() {
  const turn = ++asked;
  const answer = await call("GET", "/v1/identities");
  if (turn < answered) return;
  const hasChanged = JSON.stringify(answer.identities) !== JSON.stringify(identities);
  [identities, answered] = [answer.identities, turn];
  if (hasChanged) document.dispatchEvent(new Event("redraw"));
}

// A key from a file is named by itself. It stays listed after a reload has lost its secret, so that nothing is sent as somebody else.
const ownKeys = () => kept("own-keys") ?? [];

export const areIdentitiesKnown = () => answered > 0;

export const peersNames = () => identities.map(({ name }) => name);

export function listOwnKey(key, listed) {
  keep("own-keys", [...ownKeys().filter((other) => other !== key), ...(listed ? [key] : [])]);
  document.dispatchEvent(new Event("redraw"));
}

const keyFile = (key) => ({ name: key, key, isOwn: true });

const all = () => [...identities, ...ownKeys().map(keyFile)];

/** Returns {name, key, isOwn}. One that is not listed is still itself, so that a write as it fails and goes out as nobody else. */
export const identityNamed = (name) => all().find((identity) => identity.name === name) ?? (/^[0-9a-f]{64}$/.test(name) ? keyFile(name) : { name });

export const ownerOf = (key) => all().find((identity) => identity.key === key);

/** Only an identity that is yet to be made, or to be listed, goes by its name. @param {Identity} identity */
export const keyOrName = ({ name, key }) => key ?? name;

/** An identity can gain a key, but neither change nor lose one. @param {Identity} before @param {Identity} now */
export const isSameIdentity = (before, now) => (before.key ? before.key === now.key : before.name === now.name);

export const chosenIdentity = () => identityNamed(chosenName());

export const labelOf = ({ name, key, isOwn }) => (key ? `${isOwn ? "key file" : name} (${fingerprint(key)})` : name);

export const chosenName = () => sessionStorage.getItem(chosenKey);

export function choose(name) {
  for (const storage of [sessionStorage, localStorage]) storage.setItem(chosenKey, name);
  document.dispatchEvent(new Event("identity"));
}

/** For an identity that the member has removed. */
export function unchoose(name) {
  if (chosenName() === name) choose(defaultName);
}

/** Fills a labelled <select> with the identities, and with the chosen one even if it is gone. It is hidden while there has only been one. */
export function drawChoice(select, chosen) {
  const listed = [...new Set([defaultName, ...all().map(({ name }) => name)])].map(identityNamed);
  // The style sheet shows a form's remark on a first key while such an option is chosen.
  const classOf = ({ name, key }) => (name === defaultName && !key && areIdentitiesKnown() ? "unmade" : "");
  const option = (identity, note = "") =>
    Object.assign(element("option", { value: identity.name, class: classOf(identity) }, labelOf(identity), note), { identity });
  const sameKey = listed.filter((one) => isSameIdentity(chosen, one));
  const at = listed.indexOf(sameKey.find(({ name }) => name === chosen.name) ?? sameKey[0]);
  select.replaceChildren(...listed.map((one) => option(one)));
  if (at < 0) select.append(option(chosen, chosen.key && !chosen.isOwn && areIdentitiesKnown() ? ", removed" : ""));
  select.selectedIndex = at < 0 ? listed.length : at;
  select.closest("label").hidden = select.length === 1 && localStorage.getItem(chosenKey) === null;
}

/** The identity as the member sees it there, though its name may since have gone to another key. */
export const shownIn = (select) => select.selectedOptions[0].identity;

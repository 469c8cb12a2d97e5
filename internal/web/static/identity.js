// The signing keys on this peer or from a file, and which of them the member is using.
import { call } from "./api.js";
import { element } from "./dom.js";
import { keep, kept } from "./kept.js";
import { fingerprint } from "./names.js";

const chosenKey = "murmur-identity";
const defaultName = "default"; // the peer makes it on first use

let identities = [];

// A new tab starts with the latest choice, and from then on keeps its own.
sessionStorage.setItem(chosenKey, sessionStorage.getItem(chosenKey) ?? localStorage.getItem(chosenKey) ?? defaultName);

export async function loadIdentities() {
  ({ identities } = await call("GET", "/v1/identities"));
}

// A key from a file is named by itself. It stays listed after a reload has lost its secret, so that nothing is sent as somebody else.
const ownKeys = () => kept("own-keys") ?? [];

export const isOwnKey = (name) => ownKeys().includes(name);

export const listOwnKey = (key, listed) => keep("own-keys", [...ownKeys().filter((other) => other !== key), ...(listed ? [key] : [])]);

const all = () => [...identities, ...ownKeys().map((key) => ({ name: key, key }))];

const identityNames = () => [...new Set([defaultName, ...all().map(({ name }) => name)])];

export function chosenName() {
  const name = sessionStorage.getItem(chosenKey);
  return identityNames().includes(name) ? name : defaultName;
}

export function choose(name) {
  for (const storage of [sessionStorage, localStorage]) storage.setItem(chosenKey, name);
  document.dispatchEvent(new Event("identity"));
}

/** Fills a labelled <select> with the identities. It is hidden while there has only been one to choose. */
export function drawChoice(select) {
  const label = (name) => (keyOf(name) ? `${isOwnKey(name) ? "key file" : name} (${fingerprint(keyOf(name))})` : name);
  select.replaceChildren(...identityNames().map((name) => element("option", { value: name }, label(name))));
  select.value = chosenName();
  select.closest("label").hidden = select.length === 1 && sessionStorage.getItem(chosenKey) === defaultName;
}

export const keyOf = (name) => all().find((identity) => identity.name === name)?.key;

export const ownerOf = (key) => all().find((identity) => identity.key === key)?.name;

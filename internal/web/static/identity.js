// The signing keys on this peer, and which of them the member is using.
import { call } from "./api.js";
import { element } from "./dom.js";
import { fingerprint } from "./names.js";

const chosenKey = "murmur-identity";
const defaultName = "default"; // the peer makes it on first use

let identities = [];

// A new tab starts with the latest choice, and from then on keeps its own.
sessionStorage.setItem(chosenKey, sessionStorage.getItem(chosenKey) ?? localStorage.getItem(chosenKey) ?? defaultName);

export async function loadIdentities() {
  ({ identities } = await call("GET", "/v1/identities"));
}

const identityNames = () => [...new Set([defaultName, ...identities.map(({ name }) => name)])];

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
  const label = (name) => (keyOf(name) ? `${name} (${fingerprint(keyOf(name))})` : name);
  select.replaceChildren(...identityNames().map((name) => element("option", { value: name }, label(name))));
  select.value = chosenName();
  select.closest("label").hidden = select.length === 1 && sessionStorage.getItem(chosenKey) === defaultName;
}

export const keyOf = (name) => identities.find((identity) => identity.name === name)?.key;

export const ownerOf = (key) => identities.find((identity) => identity.key === key)?.name;

// The signing keys on this peer, and which of them the member is using.
import { call } from "./api.js";

const chosenKey = "murmur-identity";
const defaultName = "default"; // the peer makes it on first use

let identities = [];

export async function loadIdentities() {
  ({ identities } = await call("GET", "/v1/identities"));
}

export const identityNames = () => [...new Set([defaultName, ...identities.map(({ name }) => name)])];

export function chosenName() {
  const name = sessionStorage.getItem(chosenKey);
  return identityNames().includes(name) ? name : defaultName;
}

export const choose = (name) => sessionStorage.setItem(chosenKey, name);

export const keyOf = (name) => identities.find((identity) => identity.name === name)?.key;

export const ownerOf = (key) => identities.find((identity) => identity.key === key)?.name;

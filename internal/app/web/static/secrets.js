// Saves an identity's secret, and takes in one that was saved on another device.
import { APIError, call, explain } from "./api.js";
import { byId, element, setText, showError } from "./dom.js";
import { defaultName, loadIdentities, peersNames } from "./identity.js";
import { fingerprint } from "./names.js";

/** @typedef {import("./identity.js").Identity} Identity */

export const secretPrefix = "murmur1-";

const shown = byId("secret");

/** @type {Identity} the one in the profile dialog */
let identity;

export function startSecrets() {
  byId("download-secret").addEventListener("click", () => withSecret(download));
  byId("show-secret").addEventListener("click", () => withSecret(setShown));
  byId("profile-dialog").addEventListener("close", () => setShown(""));
}

/** Offers to save an identity, if the peer holds its secret. @param {Identity} next */
export function offerSaving(next) {
  if (next.key !== identity?.key) setShown("");
  identity = next;
  byId("saving").hidden = !next.key || Boolean(next.isOwn);
}

/** @param {string} secret */
function setShown(secret) {
  setText(shown, secret);
  setText(byId("secret-error"), "");
  if (secret) shown.scrollIntoView({ block: "nearest" });
}

/** Asks by key, since asking for a default identity that has been removed would make a new one. @param {(secret: string) => void} use */
async function withSecret(use) {
  const { key } = identity;
  try {
    const { secret } = await call("GET", `/v1/identities/${key}/secret`);
    if (key === identity.key && byId("profile-dialog").open) use(secret);
  } catch (error) {
    showError(byId("secret-error"), explain(error));
  }
}

/** The file is what `murmur identity export` prints. @param {string} secret */
function download(secret) {
  // A data: address would stay in the browser's list of downloads, with the secret in it.
  const href = URL.createObjectURL(new Blob([`${secret}\n`], { type: "application/octet-stream" }));
  element("a", { href, download: `murmur-${fingerprint(identity.key)}.secret` }).click();
  URL.revokeObjectURL(href);
}

/**
 * Adds a secret's identity to the peer, and returns its name there. The peer takes a name only if it is free or has this
 * very key, so an identity is never replaced, and one that is here already gets no second name.
 * @param {string} secret @returns {Promise<string>}
 */
export async function addSecret(secret) {
  // The peer would answer an empty one with a new key, and must not see another kind of key.
  if (!secret.startsWith(secretPrefix)) throw new APIError({ code: "invalid", message: `a secret starts with “${secretPrefix}”` });
  await loadIdentities();
  const names = [...peersNames(), defaultName];
  for (let i = 0; ; i++) {
    const name = names[i] ?? `identity-${i - names.length + 2}`;
    try {
      await call("POST", "/v1/identities", { body: { name, secret } });
      await loadIdentities();
      return name;
    } catch (error) {
      if (error.code !== "exists") throw error;
    }
  }
}

// Signs with an Ed25519 key from a file. The peer never sees the secret, and the page keeps it only in memory.
import { APIError, asHarmless, call } from "./api.js";
import { base64Of, bytesOf, hexOf } from "./payload.js";

const secrets = new Map(); // by public key

const refusal = (message) => new APIError({ code: "invalid", message });

/** Takes the text of a PEM file, and returns its public key. @param {string} pem */
export async function openKeyFile(pem) {
  if (!crypto.subtle) throw refusal("the browser signs only on a page from localhost");
  try {
    const [, body] = pem.match(/-----BEGIN PRIVATE KEY-----([^-]+)-----END/);
    const read = (extractable) => crypto.subtle.importKey("pkcs8", bytesOf(body), "Ed25519", extractable, ["sign"]);
    const { x } = await crypto.subtle.exportKey("jwk", await read(true));
    const key = hexOf(bytesOf(x.replaceAll("-", "+").replaceAll("_", "/")));
    secrets.set(key, await read(false));
    return key;
  } catch (error) {
    throw refusal(error.name === "NotSupportedError" ? "this browser cannot sign with Ed25519" : "that file holds no unencrypted Ed25519 key in PKCS #8, and no secret that Murmur has saved");
  }
}

export const forgetKey = (key) => secrets.delete(key);

/**
 * Returns a function that submits the write, and if it is called again says how far that has got.
 * write is one of {post}, {edit}, {delete}, {purge} and {profile}. change is the id of the change of a list that it is part of.
 */
export async function prepareWithKey(key, write, change) {
  const secret = secrets.get(key);
  if (!secret) throw refusal("this tab no longer has the key; open its file again under Profile");
  const prepared = await call("POST", "/v1/writes/prepare", { body: { key, ...write } }).catch(asHarmless);
  return Object.assign(() => signAndSubmit(secret, { ...prepared, mute_list_change: change }), { base: prepared.base });
}

export async function writeWithKey(key, write, change) {
  for (let overtaken; ; ) {
    const submit = await prepareWithKey(key, write, change);
    try {
      return await submit();
    } catch (error) {
      // An edit that another has overtaken is made again on top of that.
      if (!error.isOvertaken || submit.base === undefined || submit.base === overtaken) throw error;
      overtaken = submit.base;
    }
  }
}

async function signAndSubmit(secret, prepared) {
  const signatures = await Promise.all(prepared.messages.map(async (message) => {
    // The key may have other uses, which a peer must not be able to borrow.
    if (!atob(message).startsWith("murmur")) throw refusal("the peer asked for a signature of something that is not Murmur’s");
    return base64Of(await crypto.subtle.sign("Ed25519", secret, bytesOf(message)));
  }));
  return call("POST", "/v1/writes", { body: { ...prepared, signatures } });
}

// Any program can take the port of a peer that has stopped, so the other end first proves that it has the key
// that the token ends in.
import { bytesOf } from "./payload.js";

/** @param {string} token @param {AbortSignal} signal @returns {Promise<boolean>} */
export async function isProven(token, signal) {
  const challenge = crypto.randomUUID();
  const { headers } = await fetch("/", {
    method: "HEAD", headers: { "Murmur-Challenge": challenge }, cache: "no-store", redirect: "error", signal,
  });
  const raw = Uint8Array.from(token.slice(-64).match(/../g), (digits) => parseInt(digits, 16));
  const key = await crypto.subtle.importKey("raw", raw, "Ed25519", false, ["verify"]);
  const signed = new TextEncoder().encode(`murmur page challenge ${challenge}`);
  return crypto.subtle.verify("Ed25519", key, bytesOf(headers.get("Murmur-Signature") ?? ""), signed);
}

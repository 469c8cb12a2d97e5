// Any program can take the port of a peer that has stopped, so the other end first proves that it knows the token.
import { hexOf } from "./payload.js";

const bytes = (text) => new TextEncoder().encode(text);

/** Returns the address that the other end gives as its own and whether its proof holds, or nothing if it gives none. */
export async function challenge(token, signal) {
  const nonce = crypto.randomUUID();
  const { headers } = await fetch("/", { method: "HEAD", headers: { "Murmur-Challenge": nonce }, cache: "no-store", redirect: "error", signal });
  if (!headers.has("Murmur-Proof")) return null;
  const [address, given] = headers.get("Murmur-Proof").split(" ");
  const key = await crypto.subtle.importKey("raw", bytes(token), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return { address, holds: given === hexOf(new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes(`${address} ${nonce}`)))) };
}

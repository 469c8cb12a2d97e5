// An app's own bytes in a post or profile, as text that can be read and typed: as they are, or as 0x and hex digits.
import { count, element, searchLink } from "./dom.js";

const inHex = /^0x(?:[0-9a-f]{2})+$/i;
const postID = /((?<![\w-])A[\w-]{42}(?![\w-]))/; // an id starts with its time
const importMark = /^import:[0-9a-f]{16}:\d+$/; // only a later import has a use for it

export const bytesOf = (base64) => Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));

export const base64Of = (bytes) => btoa(Array.from(new Uint8Array(bytes), (byte) => String.fromCharCode(byte)).join(""));

export const hexOf = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

export function payloadText(base64 = "") {
  const bytes = bytesOf(base64);
  const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  const isFaithful = !/[\p{C}\uFFFD]/u.test(text.replaceAll("\n", "")) && !inHex.test(text);
  return isFaithful ? text : `0x${hexOf(bytes)}`;
}

export function payloadFrom(text) {
  return base64Of(inHex.test(text) ? text.slice(2).match(/../g).map((pair) => parseInt(pair, 16)) : new TextEncoder().encode(text));
}

/** Every app has its own format, so the page only links what looks like a post's id. */
export function payloadDetails(base64) {
  if (!base64 || importMark.test(atob(base64))) return null;
  const parts = payloadText(base64).split(postID).map((part, i) =>
    (i % 2 ? searchLink(`post:${part}`, part) : part));
  return element("details", { class: "payload" },
    element("summary", {}, `App data, ${count(bytesOf(base64).length, "byte")}`),
    element("code", {}, ...parts));
}

// Reads public lists of mutes through a gateway, and changes that of the client's own key.
import { changeList, checked, listOf, maxKeys, withdrawList } from "./lists.mjs";

/** @typedef {import("./murmur.mjs").Gateway} Gateway */

const label = "has:mutes";

/**
 * Returns the keys on somebody's list. The app leaves their posts out itself.
 * @type {(murmur: Gateway, key: string) => Promise<string[]>}
 */
export const mutesOf = async (murmur, key) => listOf(murmur, label, checked([key])[0]).keys();

/**
 * Puts some keys on the client's list and takes others off, and returns once that is saved. It is safe to repeat.
 * @type {(murmur: Gateway, change: {muted?: string[] | null, unmuted?: string[] | null}) => Promise<{listed: number}>}
 */
export const publishMutes = async (murmur, { muted, unmuted }) =>
  changeList(murmur, { label, most: maxKeys }, muted ?? [], unmuted ?? []);

/**
 * Empties the client's list.
 * @type {(murmur: Gateway) => Promise<void>}
 */
export const withdrawMutes = async (murmur) => withdrawList(murmur, label);

// Reads lists of follows through a gateway, and changes that of the client's own key. Anybody can read such a list.
import { changeList, checked, listOf } from "./lists.mjs";

/** @typedef {import("./murmur.mjs").Gateway} Gateway */

const follows = { label: "has:follows", most: 1000 };

/**
 * Returns whom a key follows, from its signed records. The default is the client's own.
 * @type {(murmur: Gateway, key?: string) => Promise<string[]>}
 */
export const followsOf = async (murmur, key = murmur.key) => listOf(murmur, follows.label, checked([key])[0]).keys();

/**
 * Follows some keys, and returns once that is saved. It is safe to repeat.
 * @type {(murmur: Gateway, ...keys: string[]) => Promise<{listed: number}>}
 */
export const follow = (murmur, ...keys) => changeList(murmur, follows, keys, []);

/** @type {(murmur: Gateway, ...keys: string[]) => Promise<{listed: number}>} */
export const unfollow = (murmur, ...keys) => changeList(murmur, follows, [], keys);

// Reads and changes public sets of keys through a gateway. Mutes and follows are such lists.
import { MurmurError, withinTheRate } from "./murmur.mjs";
import { KeySet } from "./sets.mjs";

/** @typedef {import("./murmur.mjs").Gateway} Gateway */
/** @typedef {import("./murmur.mjs").Receipt} Receipt */

/** A change waits this long for a write to be saved, and for the rate, whose default period is a minute. */
const patienceMs = 65_000;

/** No kind of list has more. */
export const maxKeys = 4096;
const pageSize = 100;

/** @type {(code: string, message: string) => MurmurError} */
const failure = (code, message) => new MurmurError({ code, message });

/**
 * Changes the client's own list, and returns its size once that is saved.
 * @param {Gateway} murmur
 * @param {{label: string, most: number}} kind
 * @param {unknown} added
 * @param {unknown} removed
 */
export async function changeList(murmur, { label, most }, added, removed) {
  const [add, remove, list] = [checked(added), checked(removed), listOf(murmur, label, murmur.key)];
  if (add.some((key) => remove.includes(key))) throw failure("invalid", "a key is both added and taken off");
  const all = new Set(add.length > 0 ? [...(await list.keys()), ...add] : []);
  for (const key of remove) all.delete(key);
  if (all.size > most) throw failure("invalid", `a list holds at most ${most} keys`);
  const listed = await list.update(add, remove);
  if (listed === null) throw failure("conflict", "the list has been withdrawn since this change began");
  return { listed };
}

/** @type {(keys: unknown) => string[]} */
export function checked(keys) {
  const areKeys = Array.isArray(keys) && keys.every((key) => typeof key === "string" && /^[0-9a-f]{64}$/i.test(key));
  if (!areKeys) throw failure("invalid", "a key is 64 hex digits, and a change has arrays of them");
  return keys.map((key) => key.toLowerCase());
}

/** @type {(murmur: Gateway, label: string, author?: string) => KeySet} */
export function listOf(murmur, label, author) {
  if (!author) throw failure("invalid", "writing needs the option keys");
  /** @type {import("./sets.mjs").Store} */
  const store = {
    find: (labels) => recordsOf(murmur, `${labels} from:${author}`),
    post: (draft) => seeThrough(() => murmur.publish(draft), murmur.receipt),
    delete: (id) => seeThrough(() => murmur.delete(id), murmur.delete),
  };
  return new KeySet(store, label);
}

/**
 * Reads no more than a list can have whose keys are all in two records.
 * @param {Gateway} murmur
 * @param {string} query
 */
async function recordsOf(murmur, query) {
  const posts = [];
  /** @type {{limit: number, cursor?: string}} */
  const page = { limit: pageSize };
  for (let asked = 0; asked <= 2 * maxKeys; asked += pageSize) {
    const { results, partial, next } = await withinTheRate(() => murmur.search(query, page));
    if (partial) throw failure("unavailable", "too few replicas answer to read the list; try again");
    posts.push(...results);
    if (!next) break;
    page.cursor = next;
  }
  return posts;
}

/**
 * Makes a write, and returns its id once it is no longer pending.
 * @param {() => Promise<Receipt>} write
 * @param {(id: string) => Promise<Receipt>} poll
 */
async function seeThrough(write, poll) {
  let { id, state } = await withinTheRate(write, patienceMs);
  for (const end = Date.now() + patienceMs; state === "pending"; ) {
    if (Date.now() > end) throw failure("unavailable", "a write of the list is still pending; try again later");
    await new Promise((resolve) => setTimeout(resolve, 1000));
    ({ state } = await withinTheRate(() => poll(id)));
  }
  return id;
}

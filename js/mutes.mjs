// Reads public lists of mutes through a gateway, and changes that of the client's own key.
import { MurmurError, withinTheRate } from "./murmur.mjs";
import { KeySet } from "./sets.mjs";

/** @typedef {import("./murmur.mjs").Gateway} Gateway */
/** @typedef {import("./murmur.mjs").Receipt} Receipt */

/** A change waits this long for a write to be saved, and for the rate, whose default period is a minute. */
const patienceMs = 65_000;

const maxListed = 4096;
const pageSize = 100;

/** @type {(code: string, message: string) => MurmurError} */
const failure = (code, message) => new MurmurError({ code, message });

/**
 * Returns the keys on somebody's list. The app leaves their posts out itself.
 * @type {(murmur: Gateway, key: string) => Promise<string[]>}
 */
export const mutesOf = async (murmur, key) => listOf(murmur, checked([key])[0]).keys();

/**
 * Puts some keys on the client's list and takes others off, and returns once that is saved. It is safe to repeat.
 * @param {Gateway} murmur
 * @param {{muted?: string[] | null, unmuted?: string[] | null}} change
 */
export async function publishMutes(murmur, { muted, unmuted }) {
  const [add, remove, list] = [checked(muted ?? []), checked(unmuted ?? []), listOf(murmur, murmur.key)];
  if (add.some((key) => remove.includes(key))) throw failure("invalid", "a key is both muted and unmuted");
  const all = new Set(add.length > 0 ? [...(await list.keys()), ...add] : []);
  for (const key of remove) all.delete(key);
  if (all.size > maxListed) throw failure("invalid", `a list holds at most ${maxListed} keys`);
  const listed = await list.update(add, remove);
  if (listed === null) throw failure("conflict", "the list has been withdrawn since this change began");
  return { listed };
}

/**
 * Empties the client's list.
 * @type {(murmur: Gateway) => Promise<void>}
 */
export const withdrawMutes = async (murmur) => listOf(murmur, murmur.key).withdraw();

/** @type {(keys: unknown) => string[]} */
function checked(keys) {
  const areKeys = Array.isArray(keys) && keys.every((key) => typeof key === "string" && /^[0-9a-f]{64}$/i.test(key));
  if (!areKeys) throw failure("invalid", "a key is 64 hex digits, and a change has arrays of them");
  return keys.map((key) => key.toLowerCase());
}

/** @type {(murmur: Gateway, author?: string) => KeySet} */
function listOf(murmur, author) {
  if (!author) throw failure("invalid", "writing needs the option keys");
  /** @type {import("./sets.mjs").Store} */
  const store = {
    find: (labels) => recordsOf(murmur, `${labels} from:${author}`),
    post: (draft) => seeThrough(() => murmur.publish(draft), murmur.receipt),
    delete: (id) => seeThrough(() => murmur.delete(id), murmur.delete),
  };
  return new KeySet(store, "has:mutes");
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
  for (let asked = 0; asked <= 2 * maxListed; asked += pageSize) {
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

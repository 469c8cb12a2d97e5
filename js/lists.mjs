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

const withdrawn = () => failure("conflict", "the list has been withdrawn since this change began");

/**
 * A client's changes of one list take turns, so that each finds what the earlier ones wrote.
 * @typedef {{last: Promise<unknown>, withdrawals: number}} Turns
 * @type {WeakMap<Gateway, {[label: string]: Turns}>}
 */
const turns = new WeakMap();

/** @type {(murmur: Gateway, label: string) => Turns} */
function turnsOf(murmur, label) {
  const lists = turns.get(murmur) ?? {};
  turns.set(murmur, lists);
  return (lists[label] ??= { last: Promise.resolve(), withdrawals: 0 });
}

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
  const queue = turnsOf(murmur, label);
  const change = queue.last.then(async () => {
    const all = new Set(add.length > 0 ? [...(await list.keys()), ...add] : []);
    for (const key of remove) all.delete(key);
    if (all.size > most) throw failure("invalid", `a list holds at most ${most} keys`);
    const listed = await list.update(add, remove);
    if (listed === null) throw withdrawn();
    return { listed };
  });
  queue.last = Promise.allSettled([change]);
  return change;
}

/**
 * Empties the client's own list. It does not wait for the earlier changes, but stops them.
 * @type {(murmur: Gateway, label: string) => Promise<void>}
 */
export async function withdrawList(murmur, label) {
  const queue = turnsOf(murmur, label);
  queue.withdrawals++;
  const withdrawal = listOf(murmur, label, murmur.key).withdraw();
  queue.last = Promise.allSettled([queue.last, withdrawal]);
  return withdrawal;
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
  const { withdrawals } = turnsOf(murmur, label);
  /** @type {string | undefined} */
  let gap;
  /** @type {import("./sets.mjs").Store} */
  const store = {
    gap: () => gap,
    find: async (labels) => {
      const read = async () => {
        const { posts, gap_until } = await recordsOf(murmur, `${labels.join(" ")} from:${author}`);
        gap = gap_until ?? gap;
        return posts;
      };
      if (author !== murmur.key) return read();
      for (const id of murmur.recent.pending()) await askAfter(murmur, id);
      return murmur.recent.applyTo(labels, read);
    },
    post: async (draft) => {
      if (draft.payload && turnsOf(murmur, label).withdrawals > withdrawals) throw withdrawn();
      const { id, state } = await seeThrough(() => murmur.publish(draft), murmur.receipt);
      // Only the entry of a pack, which has a date, may meet a tombstone that was made before it.
      if (state !== "saved" && !draft.time) throw failure("conflict", "a write of the list has been deleted meanwhile");
      return id;
    },
    delete: async (id) => {
      await seeThrough(() => murmur.delete(id), murmur.delete);
      murmur.recent.deleted(id);
    },
  };
  return new KeySet(store, label);
}

/**
 * Finds out whether a post is still pending. One whose receipt has been forgotten is not.
 * @type {(murmur: Gateway, id: string) => Promise<unknown>}
 */
const askAfter = (murmur, id) =>
  withinTheRate(() => murmur.receipt(id)).catch((error) => {
    if (error.code !== "not_found") throw error;
    murmur.recent.forget(id);
  });

/**
 * Reads no more than a list can have whose keys are all in two records.
 * @param {Gateway} murmur
 * @param {string} query
 */
async function recordsOf(murmur, query) {
  const posts = [];
  let gap_until;
  /** @type {{limit: number, cursor?: string}} */
  const page = { limit: pageSize };
  for (let asked = 0; asked <= 2 * maxKeys; asked += pageSize) {
    const answer = await withinTheRate(() => murmur.search(query, page));
    if (answer.partial) throw failure("unavailable", "too few replicas answer to read the list; try again");
    posts.push(...answer.results);
    gap_until ??= answer.gap_until;
    if (!answer.next) break;
    page.cursor = answer.next;
  }
  return { posts, gap_until };
}

/**
 * Makes a write, and returns its receipt once it is no longer pending.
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
  return { id, state };
}

// Reads and changes an author's public set of keys, such as a list of mutes. docs/design/sets.md has the rules.
import { base64Of, bytesOf, hexOf } from "./records.mjs";

/** @typedef {{id: string, time: string, text: string, labels: string[], payload: string, signed: string}} Post */
/** @typedef {{labels: string[], payload?: string, time?: Date}} Draft */
/**
 * @typedef {object} Store one author's posts. Each write resolves once it is saved.
 * @property {(labels: string[]) => Promise<Post[]>} find gives all that have these labels
 * @property {(draft: Draft) => Promise<string>} post gives the id
 * @property {(id: string) => Promise<unknown>} delete
 * @property {() => string | undefined} [gap] gives the date up to which the reads so far may lack posts
 */

/** @type {(post: {text: string, labels: string[]}) => boolean} */
export const isSetRecord = ({ text, labels }) =>
  !text && labels.length > 0 && labels.every((label) => label.startsWith("has:"));

const withdrawalLabel = "has:withdrawn";
const packSize = 16;

/** This is ahead of any true gap's date. Without a bound, a gateway could have a set use up its epochs. */
const farthestGapMs = 60 * 60 * 1000;

/** @type {(post: Post) => string[]} */
const keysOf = ({ payload }) => hexOf(bytesOf(payload)).match(/.{64}/g) ?? [];

/** @type {(keys: string[]) => Uint8Array} */
const bytesOfKeys = (keys) => Uint8Array.from(keys.join("").match(/../g) ?? [], (pair) => parseInt(pair, 16));

/** @type {(post: Post) => number} */
function epochOf({ labels }) {
  const digits = labels.find((label) => label.startsWith("has:epoch-"))?.match(/^has:epoch-(\d+)$/)?.[1];
  return Math.min(Number(digits ?? 0), 2 ** 32 - 1);
}

/** @type {(post: Post) => boolean} */
const isWithdrawal = ({ labels }) => labels.includes(withdrawalLabel);

/** @type {(posts: Post[]) => number} */
const currentEpoch = (posts) => Math.max(0, ...posts.filter(isWithdrawal).map(epochOf));

/** @type {(posts: Post[]) => Post[]} */
function current(posts) {
  const epoch = currentEpoch(posts);
  return posts.filter((post) => epochOf(post) >= epoch);
}

/**
 * Divides keys among records. None goes in a second pack, so renewals leave each in at most two records.
 * @type {(keys: Set<string>, packed: Set<string>) => string[][]}
 */
function grouped(keys, packed) {
  const loose = [...keys].filter((key) => !packed.has(key));
  const groups = [];
  while (loose.length >= packSize) groups.push(loose.splice(0, packSize));
  return [...groups, ...[...loose, ...[...keys].filter((key) => packed.has(key))].map((key) => [key])];
}

export class KeySet {
  #store;
  #label;

  /**
   * @param {Store} store
   * @param {string} label
   */
  constructor(store, label) {
    this.#store = store;
    this.#label = label;
  }

  /** Returns the members, sorted. */
  async keys() {
    return [...new Set(current(await this.#read()).flatMap(keysOf))].sort();
  }

  /**
   * Posts every key that it adds, since another device's delete of its present records may be pending.
   * Returns the number of members afterwards, or null if the set has been withdrawn meanwhile.
   * @param {string[]} add
   * @param {string[]} remove
   */
  async update(add, remove) {
    const posts = await this.#read();
    const [epoch, live] = [currentEpoch(posts), current(posts)];
    const leap = Math.max(epoch, this.#leap());
    const members = new Set(live.flatMap(keysOf));
    const isWithdrawn = async () => currentEpoch(await this.#read(withdrawalLabel)) > epoch;
    const unwanted = live.filter((post) => keysOf(post).some((key) => remove.includes(key)));
    const kept = live.filter((post) => !unwanted.includes(post));
    // A renewal replaces no pack. Another device may be unpacking it, and a later removal needs it to name those entries.
    const packed = new Set(kept.map(keysOf).filter((keys) => keys.length > 1).flat());
    /** @type {Map<string, string>} the keys of the entries that renewals may replace, by id */
    const old = new Map(kept.filter((post) => keysOf(post).length === 1).map((post) => [post.id, keysOf(post)[0]]));
    const entries = new Set(unwanted.filter((post) => keysOf(post).length === 1).map(({ id }) => id));
    for (const pack of unwanted.filter((post) => keysOf(post).length > 1)) {
      for (const key of keysOf(pack)) {
        const id = await this.#unpack(pack, key, live);
        if (remove.includes(key)) entries.add(id);
        else old.set(id, key);
        if (await isWithdrawn()) return this.#deleteVoid().then(() => null);
      }
      await this.#store.delete(pack.id);
    }
    for (const id of entries) await this.#store.delete(id);
    // A withdrawal that is made once the gap has ended must see the epoch, or it would not void keys that are on their way.
    const isAnnounced = leap === epoch || live.some((post) => epochOf(post) >= leap && !post.payload);
    if (add.length > 0 && !isAnnounced) await this.#store.post(this.#draft(leap, []));
    for (const keys of grouped(new Set(add), packed)) {
      await this.#store.post(this.#draft(leap, keys));
      if (await isWithdrawn()) return this.#deleteVoid().then(() => null);
      for (const [id, key] of old) if (keys.includes(key)) await this.#store.delete(id);
    }
    if (live.length < posts.length) await this.#deleteVoid();
    return [...new Set([...members, ...add])].filter((key) => !remove.includes(key)).length;
  }

  /** Empties the set, and voids what other devices have yet to send. */
  async withdraw() {
    const epoch = Math.max(...(await this.#read()).map(epochOf), this.#leap()) + 1;
    await this.#store.post(this.#draft(epoch, [], withdrawalLabel));
    await this.#deleteVoid(epoch);
  }

  /** Returns an epoch above those of all records that may be lost, or 0. No set is withdrawn once a second. */
  #leap() {
    const gap = this.#label === "has:mutes" && Date.parse(this.#store.gap?.() ?? ""); // no other set is ever withdrawn
    return Math.max(Math.floor(Math.min(gap || 0, Date.now() + farthestGapMs) / 1000), 0);
  }

  /** @param {string[]} narrower */
  async #read(...narrower) {
    return (await this.#store.find([this.#label, ...narrower])).filter(isSetRecord);
  }

  /** @param {number} [saved] the epoch of a withdrawal that a search need not show yet */
  async #deleteVoid(saved = 0) {
    const posts = await this.#read();
    const epoch = Math.max(saved, currentEpoch(posts));
    for (const post of posts) if (epochOf(post) < epoch) await this.#store.delete(post.id);
  }

  /**
   * @param {number} epoch
   * @param {string[]} keys
   * @param {string[]} labels
   * @returns {Draft}
   */
  #draft(epoch, keys, ...labels) {
    const named = epoch > 0 ? [`has:epoch-${epoch}`] : [];
    return { labels: [this.#label, ...named, ...labels], payload: base64Of(bytesOfKeys(keys)) };
  }

  /**
   * Returns the id of the entry that a pack stands for, and posts that unless it is among some posts.
   * @param {Post} pack
   * @param {string} key
   * @param {Post[]} posts
   */
  async #unpack(pack, key, posts) {
    const keyDateAndSalt = Uint8Array.of(...bytesOfKeys([key]), ...bytesOf(pack.signed).slice(-16));
    const tag = `has:unpacked-${hexOf(new Uint8Array(await crypto.subtle.digest("SHA-256", keyDateAndSalt), 0, 12))}`;
    const time = new Date(Math.max(Date.parse(pack.time) - 1, 0));
    const shown = posts.find(({ labels }) => labels.includes(tag));
    return shown?.id ?? this.#store.post({ ...this.#draft(epochOf(pack), [key], tag), time });
  }
}

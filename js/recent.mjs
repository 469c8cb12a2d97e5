// Keeps a client's own writes to its lists for as long as a search may lack them. docs/design/sets.md has the rules.

/** @typedef {import("./sets.mjs").Post} Post */
/**
 * A delete has no post. settled is when the write was first found to be pending no more.
 * @typedef {{post?: Post, settled?: number}} Write
 */

/** A search may lack a write for this long after it is saved. */
const showsWithinMs = 10_000;

export class RecentWrites {
  #memory;
  #name;

  /**
   * @param {import("./murmur.mjs").Memory} memory which a reload and the app's other tabs share
   * @param {string} name
   */
  constructor(memory, name) {
    this.#memory = memory;
    this.#name = name;
  }

  /** @type {(post: Post) => void} */
  posted = (post) => this.#set(post.id, { post });

  /** @type {(id: string) => void} */
  deleted = (id) => this.#set(id, { settled: Date.now() });

  /** @type {(id: string) => void} */
  forget = (id) => this.#set(id, undefined);

  /**
   * Takes in a post's receipt.
   * @type {(id: string, state: string) => void}
   */
  heard = (id, state) => {
    const write = this.#writes()[id];
    if (!write || write.settled || state === "pending") return;
    this.#set(id, { ...(state === "saved" && write), settled: Date.now() });
  };

  /** Returns the ids of the posts that were pending when last heard of. */
  pending = () => Object.entries(this.#writes()).flatMap(([id, { settled }]) => (settled ? [] : [id]));

  /**
   * Returns what a read finds, with the writes that it may lack.
   * @type {(labels: string[], read: () => Promise<Post[]>) => Promise<Post[]>}
   */
  applyTo = async (labels, read) => {
    const [before, found] = [this.#writes(), await read()];
    const writes = { ...before, ...this.#writes() };
    const posts = Object.values(writes).flatMap(({ post }) => post ?? []);
    const wanted = posts.filter((post) => labels.every((label) => post.labels.includes(label)));
    return [...wanted, ...found.filter(({ id }) => !(id in writes))];
  };

  /** @returns {{[id: string]: Write}} */
  #writes() {
    /** @type {[string, Write][]} */
    const kept = Object.entries(JSON.parse(this.#memory.getItem(this.#name) ?? "{}"));
    return Object.fromEntries(kept.filter(([, { settled }]) => !settled || Math.abs(Date.now() - settled) <= showsWithinMs));
  }

  /**
   * @param {string} id
   * @param {Write} [write]
   */
  #set(id, write) {
    this.#memory.setItem(this.#name, JSON.stringify({ ...this.#writes(), [id]: write }));
  }
}

// A client for a Murmur gateway, which it does not trust: it checks what it is shown, and what it is asked to sign.
// It needs Web Crypto with Ed25519, and nothing else. docs/build/gateway.md shows its use.
import { followsOf } from "./follows.mjs";
import { following, isLoosening, matcher, mayBeNamed } from "./matching.mjs";
import {
  base64Of,
  bytesOf,
  epochOver,
  hexOf,
  idOf,
  isDisputed,
  isRetractionOf,
  isSignedByItsAuthor,
  kinds,
  postID,
  readPost,
  readProfile,
  readRecord,
} from "./records.mjs";
import { RecentWrites } from "./recent.mjs";
import { isSetRecord } from "./sets.mjs";
import { termsOf } from "./terms.mjs";
import { fold } from "./words.mjs";

/** @typedef {import("./records.mjs").Record} Record */
/** @typedef {{signed: string, signature: string}} Signed in base64, as is every payload */
/**
 * @typedef {Signed & {id: string, author: string, time: string, edited?: string, text: string, labels: string[],
 *   payload: string}} Post
 */
/** @typedef {{username: string, display_name?: string, bio?: string, payload?: string}} ProfileDraft */
/**
 * counters has one for each field, and version is the highest. merged are the other versions that fields are from.
 * @typedef {Signed & Required<ProfileDraft> & {key: string, version: number, counters: number[], merged: Signed[]}} Profile
 */
/** @typedef {{state: "saved" | "pending" | "deleted", id: string, held?: string}} Receipt */
/**
 * @typedef {{own: string[], permit: string[], signed: Uint8Array, record: Record, purged: number}} Offer
 * a gateway's, to be signed. purged is the epoch of the last purge of a post's date that the gateway has shown, or 0.
 */
/** @typedef {{since?: string, until?: string, only_late?: boolean}} Span */
/** @typedef {{limit?: number, cursor?: string}} Page */
/** @typedef {Pick<Storage, "getItem" | "setItem">} Memory */
/**
 * Posts dated up to `gap_until` may be lacking. `lost` says that nothing else makes it partial, so that asking again will not help.
 * @template T
 * @typedef {{results: T[], partial: boolean, next: string | null, rejected: number, gap_until?: string, lost?: true}} Answer
 */

/**
 * A gateway dates a post, and numbers a profile, by the network's time. This is how far that may be from the
 * device's.
 */
const clockSlackMs = 60 * 60 * 1000;

const weekMs = 7 * 24 * 60 * 60 * 1000;

/** A gateway sends something on a stream every 15 s, and takes up to 20 s to prepare a write. */
const silenceMs = 35_000;

/** A rename shows everywhere within this time. */
const dueMs = 10_000;

export class MurmurError extends Error {
  /**
   * @param {{code: string, message: string, retry_after?: number}} detail code is the API's, "unreachable" or "forged"
   */
  constructor({ code, message, retry_after }) {
    super(message);
    this.code = code;
    this.retryAfter = retry_after;
  }
}

/** @type {(what: string) => MurmurError} */
const forged = (what) => new MurmurError({ code: "forged", message: `the gateway ${what}` });

/** @type {(message: string) => MurmurError} */
const invalid = (message) => new MurmurError({ code: "invalid", message });

/** Returns a key pair that a browser can keep in IndexedDB, and whose secret no script can read. */
export const newKeys = () =>
  /** @type {Promise<CryptoKeyPair>} */ (crypto.subtle.generateKey("Ed25519", false, ["sign"]));

/** For a connection that fails or falls silent, or whose reply is cut short or is a proxy's own page. */
const unreachable = (message = "the gateway does not answer") => new MurmurError({ code: "unreachable", message });

/** @type {(json: string) => any} */
function parsed(json) {
  try {
    return JSON.parse(json);
  } catch {
    return null;
  }
}

/**
 * Yields the text of a successful reply as it comes.
 * @param {string} url
 * @param {RequestInit} [init]
 * @returns {AsyncGenerator<string>}
 */
async function* request(url, { signal, ...init } = {}) {
  const ending = new AbortController();
  /** @type {<T>(step: Promise<T>) => Promise<T>} */
  const inTime = (step) =>
    new Promise((resolve, reject) => {
      const fail = () => reject(signal?.aborted ? signal.reason : unreachable());
      const timer = setTimeout(fail, silenceMs);
      step.then(resolve, fail).finally(() => clearTimeout(timer));
    });
  const end = () => ending.abort();
  signal?.throwIfAborted();
  signal?.addEventListener("abort", end);
  try {
    const { ok, status, body } = await inTime(fetch(url, { ...init, signal: ending.signal }));
    const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
    let failure = "";
    for (let chunk; reader && !(chunk = await inTime(reader.read())).done;) {
      if (ok) yield chunk.value;
      else failure += chunk.value;
    }
    if (!ok) throw new MurmurError(parsed(failure)?.error ?? unreachable(`the gateway's address answers ${status}`));
  } finally {
    signal?.removeEventListener("abort", end);
    end();
  }
}

/** @type {(url: string, init?: RequestInit) => Promise<any>} */
async function requestJSON(url, init) {
  let text = "";
  for await (const chunk of request(url, init)) text += chunk;
  return parsed(text) ?? Promise.reject(unreachable());
}

/**
 * Repeats a request of the module's own while the gateway asks for a short wait.
 * @type {<T>(ask: () => Promise<T>, patienceMs?: number) => Promise<T>}
 */
export async function withinTheRate(ask, patienceMs = silenceMs) {
  for (let waited = 0; ; ) {
    try {
      return await ask();
    } catch (error) {
      const wait = error instanceof MurmurError && error.retryAfter ? Math.max(error.retryAfter, 1) * 1000 : Infinity;
      if (!((waited += wait) <= patienceMs)) throw error;
      await new Promise((resolve) => setTimeout(resolve, wait));
    }
  }
}

/**
 * Takes null, as a form or a database gives it, for a field that is left out.
 * @type {<T extends object>(draft: T | null) => Partial<T>}
 */
const withoutNulls = (draft) =>
  /** @type {any} */ (Object.fromEntries(Object.entries(draft ?? {}).filter(([, value]) => value !== null)));

/**
 * Spells a payload as a record's is read, since base64 has several spellings, such as with line breaks.
 * @type {(payload?: string) => string}
 */
function canonical(payload = "") {
  try {
    return base64Of(bytesOf(payload.trim()));
  } catch {
    throw invalid("the payload is not base64, or is too long");
  }
}

/** @returns {Memory} */
function forThisRun() {
  const items = new Map();
  return { getItem: (name) => items.get(name) ?? null, setItem: (name, value) => void items.set(name, value) };
}

/**
 * @param {string} url the gateway's
 * @param {object} [options]
 * @param {string} [options.network] the id that `murmur status` shows. The default is the gateway's word.
 * @param {CryptoKeyPair} [options.keys] an Ed25519 key pair, with which to write
 * @param {Memory} [options.memory] keeps the newest version of each profile seen, and the latest writes to
 *   the key's lists. The default is localStorage, if any.
 * @param {string} [options.second] another operator's gateway. Writes go through both, and are saved once both say so.
 * @returns {Promise<Gateway>}
 */
export async function connect(url, { network, keys, second, memory = globalThis.localStorage ?? forThisRun() } = {}) {
  const base = url.replace(/\/+$/, "");
  // A change of a list may have spent the rate just before the page was reloaded.
  const status = await withinTheRate(() => requestJSON(`${base}/v1/status`));
  if (network && network !== status.network) throw invalid("the gateway is of another network");
  const key = keys && hexOf(new Uint8Array(await crypto.subtle.exportKey("raw", keys.publicKey)));
  const other = second ? await connect(second, { network: status.network, keys, memory }) : undefined;
  return new Gateway(base, status.network, memory, key, keys?.privateKey, other);
}

export class Gateway {
  #base;
  #memory;
  #secret;
  #second;
  /** @type {Map<string, {keys: string[], areAll: boolean, askedAt: number}>} */
  #bearers = new Map();

  /**
   * Use connect.
   * @param {string} base
   * @param {string} network
   * @param {Memory} memory
   * @param {string} [key]
   * @param {CryptoKey} [secret]
   * @param {Gateway} [second]
   */
  constructor(base, network, memory, key, secret, second) {
    this.#second = second;
    this.#base = base;
    this.#memory = memory;
    this.#secret = secret;
    this.network = network;
    /** The public key, in hex. */
    this.key = key;
    /** For lists.mjs. */
    this.recent = new RecentWrites(memory, `murmur ${network} lists of ${key}`);
  }

  /**
   * Finds posts, newest first. With suggest, an empty answer waits for its suggestions.
   * With loose it also finds the words' other forms, and the answer's query says which.
   * With profiles, it has those of its authors.
   * @type {(query: string, page?: Page & {suggest?: boolean, loose?: boolean, language?: string, profiles?: boolean})
   *   => Promise<Answer<Post> & {query: string, suggestions: string[], profiles: {[key: string]: Profile}}>}
   */
  search = async (query, page) => {
    const answer = await this.#get("/v1/search", { q: query, as: this.key, ...page });
    const ran = page?.loose && isLoosening(answer.query, query) ? answer.query : query;
    const [posts, matches] = [await this.#posts(answer.results), matcher(ran, this.key)];
    const bearers = await this.#bearersFor(posts, matches);
    const checked = sifted(answer, posts, (post) => matches(post, bearers));
    const named = (await this.#profiles(Object.values(answer.profiles ?? {}))).filter((p) => this.#isNewest(p));
    const profiles = Object.fromEntries(named.map((profile) => [profile.key, profile]));
    return { ...checked, query: ran, suggestions: answer.suggestions ?? [], profiles };
  };

  /**
   * Lists near queries that the gateway says have results, best first.
   * @type {(query: string) => Promise<string[]>}
   */
  suggestions = async (query) => (await this.#get("/v1/suggestions", { q: query, as: this.key })).suggestions;

  /**
   * Lists what is being typed with its last word, hashtag or name completed, as the gateway says, best first.
   * With patient, the gateway waits for the network.
   * @type {(typed: string, options?: {patient?: boolean}) => Promise<string[]>}
   */
  completions = async (typed, { patient = false } = {}) =>
    (await this.#get("/v1/completions", { q: typed, as: this.key, patient })).completions;

  /**
   * Lists the hashtags that the gateway says are busy.
   * @type {() => Promise<{results: {tag: string, posts: number, authors: number}[], partial: boolean}>}
   */
  trending = async () => {
    const { results, partial } = await this.#get("/v1/trending");
    return { results, partial };
  };

  /**
   * Fetches one post, or none.
   * @type {(id: string) => Promise<Answer<Post>>}
   */
  post = async (id) => {
    const answer = await this.#get(`/v1/posts/${encodeURIComponent(id)}/content`);
    return sifted(answer, await this.#posts(answer.results), (post) => post.id === id);
  };

  /**
   * Finds profiles by name. followed and followed_by are the gateway's word.
   * @type {(query: string, page?: Page) => Promise<Answer<Profile & {followed?: true, followed_by?: number}>>}
   */
  people = async (query, page) => {
    const answer = await this.#get("/v1/people", { q: query, as: this.key, ...page });
    const profiles = (await this.#profiles(answer.results)).map((profile) => {
      const { followed, followed_by } = answer.results.find((/** @type {Signed} */ p) => p.signed === profile.signed);
      return { ...profile, ...(followed && { followed }), ...(followed_by && { followed_by }) };
    });
    return sifted(answer, profiles, (p) => mayBeNamed(query, p) && this.#isNewest(p));
  };

  /**
   * Fetches one profile, or none.
   * @type {(key: string) => Promise<Answer<Profile>>}
   */
  profile = async (key) => {
    const answer = await this.#get(`/v1/profiles/${encodeURIComponent(key)}`);
    return sifted(
      answer,
      await this.#profiles(answer.results),
      (p) => p.key === key.toLowerCase() && this.#isNewest(p),
    );
  };

  /**
   * Yields the events of a live search, as docs/build/api.md lists them. It ends after a final error event, or else throws.
   * The event "rejected" stands for a post that is left out.
   * @param {string} query
   * @param {{signal?: AbortSignal, resume?: string, loose?: boolean, language?: string}} [options]
   * @returns {AsyncGenerator<{event: string, post?: Post, id?: string, edited?: true, error?: object} & Span>}
   */
  async *follow(query, { signal, resume, loose, language } = {}) {
    // A stream does not name the query that it runs, and its posts are checked against that.
    if (loose) ({ query } = await withinTheRate(() => this.search(query, { loose, language, limit: 1 })));
    const matches = matcher(query, this.key);
    const reply = request(this.#url("/v1/search/live", { q: query, as: this.key, resume }), { signal });
    let mayEnd = false;
    for await (const { event, data } of serverSentEvents(reply)) {
      const given = event === "post" ? [data] : event === "edited" ? [data.post] : [];
      const [post] = await this.#posts(given);
      const { id, since, until, only_late, error } = data;
      mayEnd = event === "error" && error?.code !== "unavailable";
      if (given.length === 0) yield { event, id, since, until, only_late, error, ...(data.edited && { edited: true }) };
      else if (post && matches(post, await this.#bearersFor([post], matches))) yield { event, post };
      else yield { event: "rejected" };
    }
    if (!mayEnd) throw unreachable("the gateway has ended the stream");
  }

  /**
   * Publishes a post. With the same time, a repeat on this gateway makes the same post.
   * @type {(draft: {text?: string, labels?: string[], payload?: string, time?: Date | string}) => Promise<Receipt>}
   */
  publish = async (draft) => {
    const { text = "", labels = [], payload: spelled, time: given } = withoutNulls(draft);
    const payload = canonical(spelled);
    const time = given ? new Date(given) : undefined;
    if (time && isNaN(Number(time))) throw invalid("the time is no date");
    const { outcome, record, signed } = await this.#write(
      { post: { text, labels, payload, time } },
      kinds.post,
      (record) => {
        const post = readPost(record);
        const isTimely = Math.abs(Date.parse(post.time) - Number(time ?? Date.now())) <= (time ? 0 : clockSlackMs);
        // An epoch lets a post pass purges. Only one with a date of its own can be from before a purge, and need that.
        const mayPass = !record.epoch || Boolean(time);
        return !record.edit && post.text === text && carries(record, { labels, payload }) && isTimely && mayPass;
      },
    );
    const post = { id: await postID(record), ...readPost(record), labels, payload, signed: base64Of(signed) };
    if (isSetRecord(post)) {
      this.recent.posted(post);
      this.recent.heard(post.id, outcome.state);
    }
    return { state: outcome.state, id: post.id };
  };

  /**
   * Gives one of the key's posts a new text. Its id, time, labels and payload stay.
   * @type {(id: string, text: string) => Promise<Receipt>}
   */
  edit = async (id, text) => {
    const { outcome } = await this.#write({ edit: { id, text } }, kinds.post, async (record) => {
      const [post, { results, partial }] = [readPost(record), await withinTheRate(() => this.post(id))];
      if (results.length === 0) {
        throw new MurmurError({ code: partial ? "unavailable" : "not_found", message: "the post cannot be found" });
      }
      if (post.edited && post.edited <= (results[0].edited ?? "")) {
        throw new MurmurError({ code: "conflict", message: "the post has a later version than the gateway offers to make" });
      }
      const isTimely = Math.abs(Date.parse(post.edited ?? "") - Date.now()) <= clockSlackMs;
      return (await postID(record)) === id && post.text === text && carries(record, results[0]) && isTimely;
    });
    return { state: outcome.state, id };
  };

  /**
   * Tells what has become of a pending post, and why it is held, if it is.
   * @type {(id: string) => Promise<Receipt>}
   */
  receipt = async (id) => {
    const { state, held } = await this.#get(`/v1/posts/${encodeURIComponent(id)}`);
    const other = await this.#second?.receipt(id);
    const cause = held ?? other?.held;
    this.recent.heard(id, agreed(state, other?.state));
    return { state: agreed(state, other?.state), id, ...(cause && { held: cause }) };
  };

  /**
   * Deletes one of the key's posts.
   * @type {(id: string) => Promise<Receipt>}
   */
  delete = async (id) => {
    const { outcome } = await this.#write(
      { delete: id },
      kinds.tombstone,
      ({ body, payload }) => idOf(body) === id && !payload,
    );
    return { state: outcome.state, id };
  };

  /**
   * Replaces the whole profile, or removes it.
   * @type {(draft: ProfileDraft | null) => Promise<{state: string, version: number}>}
   */
  setProfile = async (draft) => {
    const { username = "", display_name = "", bio = "", payload } = withoutNulls(draft);
    if (draft !== null && !username) throw invalid("a profile needs a username, and null removes it");
    const typed = username.replace(/^[\s\x85]+|[\s\x85]+$/g, "");
    const wanted = { username: typed.replace(/^@/, ""), display_name, bio, payload: canonical(payload) };
    const write = { profile: draft ? { ...wanted, username: typed } : { remove: true } };
    const seen = Math.max(...this.#seen(String(this.key)));
    const { outcome, record } = await this.#write(write, kinds.profile, (record) => {
      const { version, counters, ...fields } = readProfile(record);
      // No later version could follow one that is far too high, and one that is too low changes nothing.
      const highest = Math.max(Date.now() + clockSlackMs, Math.max(...this.#seen(record.author)) + 1);
      const isTimely = version > Math.max(Date.now() - clockSlackMs, seen) && version <= highest;
      const setsAll = counters.every((counter) => counter === version);
      return JSON.stringify(fields) === JSON.stringify(wanted) && isTimely && setsAll;
    });
    const { version, counters } = readProfile(record);
    if (outcome.state === "saved") this.#isNewest({ key: record.author, counters });
    return { state: outcome.state, version };
  };

  /**
   * @param {string} path
   * @param {{[name: string]: unknown}} [query]
   */
  #url(path, query = {}) {
    const given = Object.entries(query)
      .filter(([, value]) => value != null)
      .map(([name, value]) => [name, String(value)]);
    return `${this.#base}${path}?${new URLSearchParams(given)}`;
  }

  /**
   * @param {string} path
   * @param {{[name: string]: unknown}} [query]
   */
  async #get(path, query) {
    return requestJSON(this.#url(path, query));
  }

  /**
   * A body with no content type needs no preflight.
   * @param {string} path
   * @param {object} body
   */
  async #send(path, body) {
    return requestJSON(this.#base + path, { method: "POST", body: JSON.stringify(body) });
  }

  /**
   * Signs nothing but the write that was asked for, and the key's permit for this gateway.
   * @param {object} write
   * @param {number} kind
   * @param {(record: Record) => boolean | Promise<boolean>} isAsAsked
   */
  async #write(write, kind, isAsAsked) {
    if (!this.#secret) throw invalid("writing needs the option keys");
    const second = this.#second;
    /** @type {(offer: Offer) => Promise<Offer>} */
    const checked = async (offer) => {
      const { own, signed, record } = offer;
      if (record.author !== this.key || !(await isAsAsked(record))) {
        throw forged("asked for a signature of something else, or this device's clock is over an hour off");
      }
      if (record.edit && !(await isRetractionOf(bytesOf(own[1] ?? ""), signed, termsOf(readPost(record).text, record.labels)))) {
        throw forged("asked to retract something else, or needs an upgrade");
      }
      return offer;
    };
    const first = await checked(await this.#prepare(write, kind));
    // Either gateway could offer a record that has already lost, so the one that beats the other's is signed.
    const asking = second && withinTheRate(() => second.#prepare(write, kind));
    const choosing = asking?.then((other) => (beats(other, first) ? checked(other) : first));
    const chosen = (await choosing?.catch(() => first)) ?? first;
    const { signed, record } = chosen;
    const outcome = await this.#submit(chosen, first.permit);
    if (!second || !asking) return { outcome, signed, record };
    // The same record goes to the second under its own permit, so that one honest gateway is enough to save it.
    const { state } = await Promise.all([asking, choosing])
      .then(([{ permit }]) => withinTheRate(() => second.#submit(chosen, permit)))
      .catch(({ message }) => {
        const said = `the first gateway says ${outcome.state}, and the second has failed: ${message}`;
        throw new MurmurError({ code: "unconfirmed", message: said });
      });
    return { outcome: { ...outcome, state: agreed(outcome.state, state) }, signed, record };
  }

  /**
   * Returns a record, still to be checked, and this week's permit if the gateway lacks that.
   * @param {object} write
   * @param {number} kind
   * @returns {Promise<Offer>}
   */
  async #prepare(write, kind) {
    const { messages, purge } = await this.#send("/v1/writes/prepare", { key: this.key, ...write });
    const [own, permit] = [messages.slice(0, messagesOf(write)), messages.slice(messagesOf(write))];
    if (permit.length > 1 || (permit.length > 0 && !this.#isPermit(bytesOf(permit[0])))) {
      throw forged("asked for something other than this week's permit, and probably needs an upgrade");
    }
    const signed = bytesOf(own[0]);
    const record = this.#read(signed, kind);
    const [shown] = purge && kind === kinds.post ? await this.#verified([purge], kinds.tombstone) : [];
    return { own, permit, signed, record, purged: shown ? epochOver(shown.record, record) : 0 };
  }

  /**
   * Sends nothing but what is signed, since any other field would be one gateway's word to the other.
   * @param {Offer} offer
   * @param {string[]} permit
   */
  async #submit({ own, record }, permit) {
    const secret = /** @type {CryptoKey} */ (this.#secret);
    /** @type {(message: string) => Promise<string>} */
    const sign = async (message) =>
      base64Of(new Uint8Array(await crypto.subtle.sign("Ed25519", secret, bytesOf(message))));
    const messages = [...own, ...permit];
    const outcome = await this.#send("/v1/writes", { messages, signatures: await Promise.all(messages.map(sign)) });
    if (outcome.post && outcome.post.id !== (await postID(record))) throw forged("gave the receipt of another post");
    return outcome;
  }

  /**
   * The first ten bits of the delegate's key give the permit's week, which must be within one of the present.
   * @param {Uint8Array} message
   */
  #isPermit(message) {
    const { author, body } = this.#read(message, kinds.permit);
    const weeksAhead = (((body[0] << 8) | body[1]) >> 6) - Math.floor(Date.now() / weekMs);
    return author === this.key && body.length === 32 && ((weeksAhead + 1) & 1023) <= 2;
  }

  /**
   * @param {Uint8Array} signed
   * @param {number} kind
   */
  #read(signed, kind) {
    try {
      const record = readRecord(signed);
      if (record.network === this.network && record.kind === kind) return record;
    } catch {
      // as for any other record that does not belong here
    }
    throw forged("gave a record of another kind or network");
  }

  /**
   * Results are made of the signed bytes alone, so the gateway's other fields count for nothing.
   * One that this runtime cannot check is its author's doing, and is only left out.
   * @param {Signed[]} results
   * @param {number} kind
   */
  async #verified(results, kind) {
    const checks = results.map(async ({ signed, signature }) => {
      const bytes = bytesOf(signed);
      const record = this.#read(bytes, kind);
      const kept = { payload: record.payload, signed, signature };
      if (await isSignedByItsAuthor(bytes, bytesOf(signature))) return [{ record, kept }];
      if (isDisputed(bytesOf(signature))) return [];
      throw forged("gave a result that its author has not signed");
    });
    return (await Promise.all(checks)).flat();
  }

  /**
   * @param {Signed[]} results
   * @returns {Promise<Post[]>}
   */
  async #posts(results) {
    return Promise.all(
      (await this.#verified(results, kinds.post)).map(async ({ record, kept }) => ({
        id: await postID(record),
        author: record.author,
        ...readPost(record),
        labels: record.labels,
        ...kept,
      })),
    );
  }

  /**
   * @param {(Signed & {merged?: Signed[]})[]} results
   * @returns {Promise<Profile[]>}
   */
  async #profiles(results) {
    const checks = results.map(async (result) => {
      const all = [result, ...(result.merged ?? [])];
      const verified = await this.#verified(all, kinds.profile);
      if (verified.length < all.length) return [];
      const records = verified.map(({ record }) => record);
      const key = records[0].author;
      if (records.some(({ author }) => author !== key)) throw forged("merged the profiles of two keys");
      const [{ signed, signature }, ...merged] = verified.map(({ kept }) => kept);
      return [{ key, ...readProfile(...records), signed, signature, merged }];
    });
    return (await Promise.all(checks)).flat();
  }

  /**
   * Returns the bearers of a query's usernames. Recent ones will do, unless they would leave a post out.
   * @param {Post[]} posts
   * @param {ReturnType<typeof matcher>} matches
   */
  async #bearersFor(posts, matches) {
    const now = Date.now();
    for (const [name, { askedAt }] of this.#bearers) {
      // Only its owner changes a list of follows, and a gateway that ignores a change could hide that too.
      if (name !== following && Math.abs(now - askedAt) >= dueMs) this.#bearers.delete(name);
    }
    const bearers = new Map(this.#bearers);
    const [unknown, recent] = [false, true].map((has) => matches.names.filter((name) => bearers.has(name) === has));
    for (const names of [unknown, recent]) {
      if (posts.every((post) => matches(post, bearers))) break;
      const asking = names.map(async (name) => {
        const found = { ...(await this.#bearersOf(name)), askedAt: now };
        for (const known of [bearers, this.#bearers]) known.set(name, found);
      });
      await Promise.all(asking);
    }
    return bearers;
  }

  /**
   * Finds the keys whose signed profiles have a username. Those come first in a search for people.
   * @param {string} name
   */
  async #bearersOf(name) {
    if (name === following) return { keys: this.key ? await followsOf(this) : [], areAll: true };
    const maxPages = 6; // those whom the client follows come first
    const keys = [];
    /** @type {string | undefined} */
    let cursor;
    for (let page = 0; page < maxPages; page++) {
      const query = { q: name, as: this.key, cursor, limit: cursor && 100 };
      const answer = await withinTheRate(() => this.#get("/v1/people", query));
      const profiles = await this.#profiles(answer.results);
      const exact = profiles.filter(({ username }) => fold(username) === name);
      const current = exact.filter((profile) => this.#isNewest(profile));
      keys.push(...current.map(({ key }) => key));
      const isWhole = (!answer.partial || answer.lost) && current.length === exact.length;
      cursor = answer.next;
      if (!isWhole || !cursor || exact.length < profiles.length) return { keys, areAll: isWhole };
    }
    return { keys, areAll: false };
  }

  /**
   * Returns the highest counter that each field of a profile has been seen with. One number stands for all four.
   * @param {string} key
   */
  #seen(key) {
    const counters = (this.#memory.getItem(`murmur ${this.network} ${key}`) ?? "0").split(",").map(Number);
    return counters.length === 1 ? Array(4).fill(counters[0]) : counters;
  }

  /**
   * Notes a version, unless a later value of one of its fields has been seen.
   * @param {{key: string, counters: number[]}} profile
   */
  #isNewest({ key, counters }) {
    const seen = this.#seen(key);
    if (counters.some((counter, i) => counter < seen[i])) return false;
    if (counters.join() !== seen.join()) this.#memory.setItem(`murmur ${this.network} ${key}`, counters.join());
    return true;
  }
}

/**
 * Tells whether one gateway's record for a write is safer to sign than another's: it passes a purge that the other has
 * missed, or fewer purges, or is later. A gateway that knows of a purge may keep the id that it gave a draft before.
 * @type {(offer: Offer, otherOffer: Offer) => boolean}
 */
function beats(offer, otherOffer) {
  const [record, other] = [offer.record, otherOffer.record];
  if (record.kind === kinds.profile) return readProfile(record).version > readProfile(other).version;
  if (record.kind !== kinds.post) return false;
  if (!record.edit && record.epoch !== other.epoch) {
    const [low, high] = Number(record.epoch) < Number(other.epoch) ? [offer, otherOffer] : [otherOffer, offer];
    return offer === (high.purged === high.record.epoch && low.purged < high.purged ? high : low);
  }
  const [date, otherDate] = [record, other].map(readPost).map(({ time, edited = time }) => edited);
  return date > otherDate;
}

/** An edit has its retraction too. @type {(write: object) => number} */
const messagesOf = (write) => ("edit" in write ? 2 : 1);

/** @type {(record: Record, wanted: {labels: string[], payload: string}) => boolean} */
const carries = (record, { labels, payload }) =>
  record.labels.join(" ") === labels.join(" ") && record.payload === payload;

/**
 * A write is pending until both gateways, if there are two, say the same of it.
 * @type {(first: Receipt["state"], second?: Receipt["state"]) => Receipt["state"]}
 */
const agreed = (first, second = first) => (first === second ? first : "pending");

/**
 * Leaves out what was not asked for. An answer that had any such result is not to be taken as whole.
 * @template T
 * @param {{results: unknown[], partial: boolean, next: string | null, lost?: boolean, shards?: {gap_until?: string}[]}} answer
 * @param {T[]} verified
 * @param {(result: T) => boolean} belongs
 * @returns {Answer<T>}
 */
function sifted({ results: given, partial, next, lost, shards = [] }, verified, belongs) {
  const results = verified.filter(belongs);
  const rejected = given.length - results.length;
  const gap_until = shards.flatMap((shard) => shard.gap_until ?? []).sort().at(-1);
  const gap = gap_until && rejected === 0 ? { gap_until, ...(lost && { lost }) } : {};
  return { results, partial: partial || rejected > 0, next, rejected, ...gap };
}

/**
 * @param {AsyncIterable<string>} chunks
 * @returns {AsyncGenerator<{event: string, data: any}>}
 */
async function* serverSentEvents(chunks) {
  let rest = "";
  for await (const chunk of chunks) {
    const blocks = (rest + chunk).split("\n\n");
    rest = blocks.pop() ?? "";
    for (const block of blocks) {
      const [, event, data] = block.match(/^event: ([^\n]*)\ndata: ([^\n]*)/) ?? [];
      if (event) yield { event, data: JSON.parse(data) };
    }
  }
}

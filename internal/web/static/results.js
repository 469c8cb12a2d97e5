// One query and its results: pages, live posts, and catching up after a gap.
import { drawShards, lacksShard, showFailure, summarize } from "./account.js";
import { call } from "./api.js";
import { mutedCard, postCard, postIn, profileCard } from "./cards.js";
import { arrange, byId, count, keepingPlace, setText } from "./dom.js";
import { chosenName } from "./identity.js";
import { keepFollowing } from "./live.js";
import { drawMute, isMuted } from "./mute.js";

const [firstRetryMs, lastRetryMs] = [2000, 30_000];
// An answer need not hold a post that was saved less than this long before.
const dueMs = 10_000;
// The list grows by itself to at most this many more than the member asked for, and then starts afresh.
const maxUnasked = 200;
const maxDeleted = 1000;

const list = byId("results");
const deleted = new Set(); // ids, which answers may hold for a few seconds more

const idOf = (result) => result.id ?? result.key;
const newestFirst = (post, other) => Date.parse(other.time) - Date.parse(post.time);
const isNewer = (post, other) => newestFirst(post, other) < 0;

/** Moving the list would lose the member's place, or put another post under their finger. */
const isBeingRead = () => list.getBoundingClientRect().top < 0 || list.contains(document.activeElement);

export function noteDeleted(id) {
  deleted.add(id);
  if (deleted.size > maxDeleted) deleted.delete(deleted.values().next().value);
  document.dispatchEvent(new Event("redraw"));
}

document.addEventListener("cancelled", ({ detail: { kind, id } }) => {
  if (kind !== "delete") return;
  deleted.delete(id);
  document.dispatchEvent(new Event("searchagain"));
});

/** The last query's results stay on the screen until the first page of this one comes. */
export class Results {
  #loading = null; // the controller of the pages on their way
  #live = null; // that of the stream
  #retry = { timer: 0, ms: firstRetryMs };
  #stale = false; // something has changed since the pages on their way were asked for

  #results = []; // in the order shown
  #asked = 0; // how many of them came on pages that the member asked for
  #held = new Set(); // ids of new posts, kept back while the member reads
  #overgrown = false; // there are more new posts than the list takes
  #cards = new Map(); // by id
  #answer = null; // the latest page
  #gaps = false; // some page lacked a shard
  #failure = null;
  #place = null;

  constructor(kind, query) {
    this.kind = kind;
    this.query = query;
  }

  /** Takes the screen, at the member's old place if these results have had it before. */
  show() {
    if (this.#answer) {
      this.draw();
      this.#place.focus?.focus({ preventScroll: true });
      scrollTo(0, this.#place.scroll);
    }
    // A new search for people would move the one whom the member has just opened to the top.
    if (this.#answer && this.kind === "people") this.#settle();
    else this.refresh();
  }

  leave() {
    this.#place = { scroll: scrollY, focus: list.contains(document.activeElement) ? document.activeElement : null };
    this.#loading?.abort();
    this.#loading = null;
    clearTimeout(this.#retry.timer);
    this.#stopLive();
  }

  async more() {
    if (list.ariaBusy === "true") return;
    if (!this.#answer?.next) return this.refresh();
    const last = list.lastElementChild;
    this.#stale ||= Boolean(this.#loading);
    list.ariaBusy = true;
    const pages = await this.#load(this.#answer.next, () => true);
    if (!pages) return;
    this.#answer = pages.answer;
    this.#asked += pages.results.length;
    this.#gaps ||= pages.gaps;
    this.#merge(pages.results);
    this.#settle();
    if (last?.isConnected) last.nextElementSibling?.focus();
  }

  /** Asks again for all that is shown, and mends the list in place. */
  async refresh() {
    this.#stale = Boolean(this.#loading);
    if (this.#stale) return;
    const [began, shown, oldest] = [Date.now(), this.#results.length, this.#results.at(-1)];
    const reach = (results) => !oldest || (this.kind === "posts" ? results.some((post) => !isNewer(post, oldest)) : results.length >= shown);
    list.ariaBusy = !this.#answer;
    const pages = await this.#load(null, (results) => reach(results) || this.#isTooMany(results));
    if (!pages) return;
    const before = this.#results;
    const fellShort = pages.answer.next !== null && !reach(pages.results);
    this.#overgrown = fellShort && this.#isTooMany(pages.results);
    if (!this.#overgrown) {
      this.#answer = fellShort ? { ...pages.answer, next: this.#answer.next } : pages.answer;
      this.#asked ||= pages.results.length;
      this.#gaps = pages.gaps || fellShort;
      // Only a whole answer shows that a result has gone, and it says nothing of muted authors.
      this.#results = before.filter(({ arrived, author }) => this.#gaps || arrived > began - dueMs || isMuted(author));
      this.#merge(pages.results);
      this.#holdNewerThan(before);
    }
    this.#settle();
  }

  #request() {
    if (this.kind === "people") return { path: "/v1/people", query: { q: this.query } };
    if (postIn(this.query)) return { path: `/v1/posts/${postIn(this.query)}/content` };
    return { path: "/v1/search", query: { q: this.query, as: chosenName() } };
  }

  #isTooMany(results) {
    return results.length >= this.#asked + maxUnasked;
  }

  /** Reads pages from a cursor until there are enough. Returns nothing if that failed or is no longer wanted. */
  async #load(cursor, isEnough) {
    this.#loading?.abort();
    const { signal } = (this.#loading = new AbortController());
    const pages = { results: [], gaps: false, answer: null };
    let failure = null;
    clearTimeout(this.#retry.timer);
    try {
      do {
        const { path, query } = this.#request();
        pages.answer = await call("GET", path, { query: { ...query, ...(cursor && { cursor }) }, signal });
        pages.results.push(...pages.answer.results, ...(pages.answer.muted ?? []).map((key) => ({ key, isMuted: true })));
        pages.gaps ||= lacksShard(pages.answer);
        cursor = pages.answer.next;
      } while (cursor && pages.answer.results.length > 0 && !isEnough(pages.results));
    } catch (error) {
      failure = error;
    }
    if (signal.aborted) return null;
    this.#loading = null;
    this.#failure = failure;
    list.ariaBusy = false;
    return failure ? this.#settle() : pages;
  }

  /** Draws the outcome of a load, and asks again if that may since have become better. */
  #settle() {
    this.draw();
    drawShards(this.#failure ? [] : this.#answer.shards);
    if (this.#failure?.code === "invalid") return;
    if (this.#answer && !this.#live) this.#startLive();
    const isLacking = this.#failure || this.#gaps || (this.#answer.partial && !this.#answer.next);
    if (this.#overgrown && !isBeingRead()) this.showNewer();
    else if (this.#stale) this.refresh();
    else if (isLacking) this.#retry.timer = setTimeout(() => document.hidden || this.refresh(), this.#retry.ms);
    this.#retry.ms = isLacking ? Math.min(2 * this.#retry.ms, lastRetryMs) : firstRetryMs;
  }

  #merge(results) {
    this.#results = [...new Map([...this.#results, ...results].map((result) => [idOf(result), result])).values()];
    if (this.kind === "posts") this.#results.sort(newestFirst);
  }

  #holdNewerThan(before) {
    const top = before.find((result) => !this.#held.has(idOf(result)));
    if (this.kind !== "posts" || !top || !(isBeingRead() || this.#held.size > 0)) return;
    for (const post of this.#results) if (isNewer(post, top)) this.#held.add(post.id);
  }

  showNewer() {
    this.#held.clear();
    if (!this.#overgrown) return this.draw();
    this.#loading?.abort();
    [this.#results, this.#asked, this.#loading] = [[], 0, null];
    this.refresh();
  }

  draw() {
    if (!this.#answer && !this.#failure) return;
    this.#results = this.#results.filter((result) => !deleted.has(idOf(result)));
    const shown = this.#results.filter((result) => !this.#held.has(idOf(result)));
    const held = this.#results.length - shown.length;
    if (held === 0) this.#held.clear();
    this.#cards = new Map(shown.map((result) => [idOf(result), this.#cardOf(result)]));
    keepingPlace(list, () => {
      arrange(list, [...this.#cards.values()], byId("summary"));
      if (this.#failure) showFailure(this.#failure);
      else summarize({ kind: postIn(this.query) ? "post" : this.kind, query: this.query, shown: shown.length, answer: this.#answer, gaps: this.#gaps });
    });
    offer(byId("newer"), this.#overgrown ? "Show new posts" : held > 0 && `Show ${count(held, "new post")}`);
    if (this.#failure) offer(byId("more"), this.#failure.code !== "invalid" && "Try again");
    else offer(byId("more"), this.#answer.next ? "Show more" : (this.#gaps || this.#answer.partial) && "Try again");
  }

  #cardOf(result) {
    const drawn = this.#cards.get(idOf(result));
    const version = String(result.version);
    if (drawn && (result.isMuted || drawn.dataset.version === version)) return drawMute(drawn);
    const card = (result.isMuted ? mutedCard : this.kind === "posts" ? postCard : profileCard)(result);
    card.dataset.version = version;
    card.classList.toggle("arrived", Boolean(result.arrived));
    return card;
  }

  /** For when the tab is hidden or shown, or Live or the identity is switched. What came meanwhile is fetched. */
  restartLive() {
    this.#stopLive();
    if (!document.hidden) this.refresh();
  }

  #stopLive() {
    this.#live?.abort();
    this.#live = null;
  }

  #startLive() {
    if (this.kind !== "posts" || postIn(this.query) || !byId("live").checked || document.hidden) return;
    this.#live = new AbortController();
    keepFollowing(this.#request().query, Date.parse(this.#results[0]?.time) || 0, this.#live.signal,
      { onPost: (post) => this.#arrive(post), onDeleted: noteDeleted, onGap: () => this.refresh() });
  }

  #arrive(post) {
    const last = this.#results.at(-1);
    const isOfALaterPage = this.#answer.next && last && isNewer(last, post);
    if (this.#overgrown || isOfALaterPage || this.#results.some(({ id }) => id === post.id)) return;
    const before = this.#results;
    this.#merge([{ ...post, arrived: Date.now() }]);
    this.#holdNewerThan(before);
    this.#overgrown = this.#isTooMany(this.#results);
    if (this.#overgrown && !isBeingRead()) this.showNewer();
    else this.draw();
  }
}

function offer(button, label) {
  button.hidden = !label;
  setText(button, label || "");
}

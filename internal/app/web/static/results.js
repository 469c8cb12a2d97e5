// One query and its results: pages, live posts, and catching up after a gap.
import { clearAccount, drawShards, isUnsettled, lacksShard, mayLack, showFailure, summarize } from "./account.js";
import { call } from "./api.js";
import { mutedCard, postCard, postIn, profileCard, renewCard } from "./cards.js";
import { checkEach, dueMs, isDeleted, noteDeleted, noteFound } from "./deleted.js";
import { arrange, byId, count, keepingPlace, setText } from "./dom.js";
import { Folds } from "./folding.js";
import { chosenName } from "./identity.js";
import { keepFollowing } from "./live.js";
import { loosely } from "./loose.js";
import { isMuted } from "./mute.js";
import { contentOf, isRemembered, newestOf, remember, renewLabels } from "./names.js";

const [firstRetryMs, lastRetryMs] = [2000, 30_000];
// The list grows by itself to at most this many more than the member asked for, and then starts afresh.
const maxUnasked = 200;
const pageSize = 20;

const list = byId("results");

const idOf = (result) => result.id ?? result.key;
const newestFirst = (post, other) => Date.parse(other.time) - Date.parse(post.time);
const isNewer = (post, other) => newestFirst(post, other) < 0;

const base64url = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

/** The peer orders the posts of one date by the bytes of their ids, greatest first. */
function isAtOrBelow(post, other) {
  if (isNewer(post, other)) return false;
  const at = [...post.id].findIndex((digit, i) => digit !== other.id[i]);
  return at < 0 || base64url.indexOf(post.id[at]) < base64url.indexOf(other.id[at]);
}

/** Moving the list would lose the member's place, or put another post under their finger. */
const isBeingRead = () => list.getBoundingClientRect().top < 0 || list.contains(document.activeElement);

const listTop = () => list.getBoundingClientRect().top + scrollY;

function isInView(card) {
  const { top, bottom } = card.getBoundingClientRect();
  return bottom > 0 && top < innerHeight;
}

/** The last query's results stay on the screen until the first page of this one comes. */
export class Results {
  #loading = null; // the controller of the pages on their way
  #live = null; // that of the stream
  #suggesting = null; // and that of the suggestions
  #isSkipping = false; // the stream leaves posts out, and says so
  #retry = { timer: 0, ms: firstRetryMs };
  #stale = false; // something has changed since the pages on their way were asked for

  #as = chosenName();
  #results = []; // in the order shown
  #oldest = null; // the post down to which the list goes, though it may have been deleted since
  #asked = 0; // how many of them came on pages that the member asked for
  #held = new Set(); // ids of new posts, kept back while the member reads
  #overgrown = false; // there are more new posts than the list takes
  #cards = new Map(); // by id
  #folds = new Folds();
  #answer = null; // the latest page
  #suggestions = null; // near queries, once they have come for an empty answer
  #gaps = false; // some page lacked a shard
  #isUnsure = false; // it keeps a post that the last answer lacked, and need not have held yet
  #isCutShort = false; // the page that the member last asked for ran out of time
  #isFromBefore = false; // the member has come back to it, and no answer has come since
  #isVeiled = false; // and they were away for so long that it may have a deleted post, so it only keeps their place
  #leftAt = 0; // when it was last on the screen and confirmed
  #failure = null;
  #place = null;

  constructor(kind, query, isExact) {
    this.isExact = isExact;
    this.kind = kind;
    this.query = query;
  }

  /** Takes the screen, at the member's old place if these results have had it before. */
  show() {
    this.#followIdentity();
    if (this.#answer) {
      // Of the others the page may have shown a newer profile, and forgotten it.
      if (this.kind === "people") this.#results = this.#results.filter((result) => result.isMuted || isRemembered(result.key));
      this.#isFromBefore = true;
      this.#isVeiled = Math.abs(Date.now() - this.#leftAt) >= dueMs;
      this.draw();
      renewLabels(list);
      this.#place.focus?.focus({ preventScroll: true });
      // What stands above the list may have changed its height.
      scrollTo(0, this.#place.scroll && this.#place.scroll + listTop() - this.#place.listTop);
    }
    this.refresh();
  }

  leave() {
    if (!this.#isFromBefore) this.#leftAt = Date.now();
    this.#place = { scroll: scrollY, listTop: listTop(), focus: list.contains(document.activeElement) ? document.activeElement : null };
    this.#loading?.abort();
    this.#suggesting?.abort();
    this.#loading = null;
    clearTimeout(this.#retry.timer);
    this.#stopLive();
  }

  async more() {
    if (list.ariaBusy === "true" || this.#isVeiled) return;
    const isEmptied = this.#isFromBefore && this.#failure;
    if (!this.#answer?.next || isEmptied) return this.refresh();
    const last = list.lastElementChild;
    const focused = document.activeElement;
    this.#stale ||= Boolean(this.#loading);
    list.ariaBusy = true;
    const pages = await this.#load(this.#answer.next, () => true);
    if (!pages) return;
    const hasMovedOn = document.activeElement !== focused;
    this.#answer = pages.answer;
    this.#asked += pages.results.length;
    this.#gaps ||= pages.gaps;
    this.#isCutShort = mayLack(pages.answer);
    this.#merge(pages.results);
    this.#extendTo(pages.results);
    this.#settle();
    if (!hasMovedOn && last?.isConnected) last.nextElementSibling?.focus();
  }

  /** Asks again for all that is shown, and mends the list in place. isRoutine leaves an unchanged account alone. */
  async refresh({ isRoutine = false } = {}) {
    this.#stale = Boolean(this.#loading);
    if (this.#stale) return;
    const began = Date.now();
    list.ariaBusy = !this.#answer;
    // Pages from the very top would not get as far as the list, so they begin at its first post.
    const first = this.#overgrown && this.#results.find(({ id }) => !this.#held.has(id));
    const pages = await this.#load(null, (results) => this.#reaches(results) || this.#isTooMany(results), first);
    if (!pages) return;
    if (pages.gaps || mayLack(pages.answer)) this.#forgetUnconfirmed(pages.results);
    this.#isFromBefore = false;
    const fellShort = pages.answer.next !== null && !this.#reaches(pages.results);
    const account = this.#answer;
    if (!this.#overgrown && fellShort && this.#isTooMany(pages.results)) this.#overgrown = this.#stale = true;
    else this.#mend(pages, began, fellShort);
    if (isRoutine && !account.partial && !this.#answer.partial) this.#answer = { ...account, next: this.#answer.next };
    this.#settle();
  }

  /** Nobody watched the list while the member was away, so what no answer confirms may be long gone. */
  #forgetUnconfirmed(found) {
    if (!this.#isFromBefore) return;
    const ids = new Set(found.map(idOf));
    this.#gaps ||= this.#results.some((result) => !ids.has(idOf(result)));
    this.#results = this.#results.filter((result) => ids.has(idOf(result)));
  }

  /** Says whether pages from the top go as far as the list does. */
  #reaches(results) {
    if (this.kind === "people") {
      // Their order changes with whom the member knows, so one who has lost their place may be further down.
      const found = new Set(results.map(idOf));
      const hasAll = results.length >= this.#asked && this.#results.every(({ key }) => found.has(key));
      return hasAll || this.#isTooMany(results);
    }
    if (!this.#oldest) return true;
    const hasMore = this.#answer.next !== null; // or whatever is below the oldest belongs in the list too
    return results.some((post) => isNewer(this.#oldest, post) || (hasMore && isAtOrBelow(post, this.#oldest)));
  }

  #mend({ results, answer, gaps }, began, fellShort) {
    const before = this.#results;
    const isWhole = !gaps && !fellShort && !mayLack(answer);
    // Pages end lower with each new post. The list keeps its end and its cursor, or it would grow at both ends.
    // Only a short list, or the first whole answer after a partial one, may move it.
    const canKeepEnd = this.#answer?.next && (isWhole ? !this.#gaps && !mayLack(this.#answer) : gaps && before.length >= pageSize);
    const found = canKeepEnd || (this.#overgrown && this.#answer.next) ? this.#upToEnd(results) : results;
    // A new search for people would move the one whom the member has just opened to the top.
    const inOrder = new Set(this.#gaps ? [] : found.map(idOf));
    const keepsCursor = fellShort || found.length < results.length || this.#overgrown; // those pages are of another query
    this.#answer = keepsCursor ? { ...answer, next: this.#answer.next } : answer;
    // What lengthens the list at its end is not new, and must not make it look overgrown.
    this.#asked += this.#oldest ? found.filter((post) => isNewer(this.#oldest, post)).length : 0;
    this.#asked ||= found.length;
    this.#gaps = gaps || fellShort;
    this.#isCutShort = mayLack(answer) && before.length === 0;
    // Only a whole answer shows that a result has gone, and a search says nothing of muted authors.
    this.#results = before.filter((result) =>
      !isWhole || inOrder.has(idOf(result)) || result.arrived > began - dueMs || (isMuted(result.author) && !postIn(this.query)));
    this.#merge(found);
    this.#extendTo(found);
    this.#holdNewerThan(before);
    this.#isUnsure = this.#results.some(({ arrived }) => arrived > began - dueMs);
  }

  #upToEnd(results) {
    if (this.kind === "people") return results.filter(({ key }, i) => i < this.#asked || this.#cards.has(key));
    return results.filter((post) => !this.#oldest || !isNewer(this.#oldest, post));
  }

  #extendTo(results) {
    if (this.kind !== "posts") return;
    for (const post of results) if (!this.#oldest || !isNewer(post, this.#oldest)) this.#oldest = post;
  }

  /** What from:me, from:following or to:me has found for one identity is no part of another's list. */
  #followIdentity() {
    if (this.#as === chosenName()) return;
    this.#as = chosenName();
    if (this.kind !== "posts" || !/(from|to):me\b|from:following\b/i.test(this.query)) return;
    this.#startAfresh();
    list.replaceChildren();
    clearAccount();
  }

  #startAfresh() {
    this.#loading?.abort();
    this.#suggesting?.abort();
    this.#stopLive();
    this.#held.clear();
    [this.#results, this.#asked, this.#overgrown, this.#gaps] = [[], 0, false, false];
    this.#loading = this.#answer = this.#oldest = this.#failure = this.#suggestions = null;
  }

  #request() {
    if (this.kind === "people") return { path: "/v1/people", query: { q: this.query, as: this.#as } };
    if (postIn(this.query)) return { path: `/v1/posts/${postIn(this.query)}/content` };
    return { path: "/v1/search", query: { ...(!this.isExact && loosely), q: this.query, as: this.#as } };
  }

  #isTooMany(results) {
    return results.length >= this.#asked + maxUnasked;
  }

  /** Reads pages from a cursor, or from the post first, until there are enough. Returns nothing if that failed or is no longer wanted. */
  async #load(cursor, isEnough, first) {
    this.#loading?.abort();
    const { signal } = (this.#loading = new AbortController());
    const pages = { results: [], gaps: false, answer: null };
    let failure = null;
    clearTimeout(this.#retry.timer);
    try {
      for (let goesOn = true; goesOn; ) {
        const answer = (pages.answer = await this.#page(cursor, signal, first));
        pages.results.push(...answer.results, ...(answer.muted ?? []).map((key) => ({ key, isMuted: true })));
        pages.gaps ||= lacksShard(answer);
        // While a shard is missing, pages are empty and never end.
        const hasMoved = answer.next !== cursor && (answer.results.length > 0 || !lacksShard(answer));
        goesOn = answer.next && hasMoved && !isEnough(pages.results);
        cursor = answer.next;
      }
    } catch (error) {
      failure = error;
    }
    if (signal.aborted) return null;
    this.#loading = null;
    this.#failure = failure;
    list.ariaBusy = false;
    if (failure) this.#forgetUnconfirmed([]);
    return failure ? this.#settle() : pages;
  }

  async #page(cursor, signal, first) {
    const { path, query } = this.#request();
    if (first) query.q = `until:${new Date(Date.parse(first.time) + 1).toISOString()} ${query.q}`;
    const [date, moment] = [Date.now(), performance.now()];
    const answer = await call("GET", path, { query: { ...query, ...(cursor && { cursor }) }, signal });
    if (path === "/v1/search" && !cursor && !first) this.#suggest(answer, { q: query.q, as: query.as });
    for (const result of answer.results) {
      if (this.kind === "people") remember(result.key, result, moment);
      else noteFound(result.id, date);
    }
    return answer;
  }

  /**
   * Asks for near queries once an empty answer is shown. They cost searches, so a list that is read again only checks those that it has.
   * @param {{results: object[], partial: boolean, lost?: boolean}} answer
   * @param {{q: string, as: string}} query
   */
  async #suggest(answer, query) {
    this.#suggesting?.abort();
    const { signal } = (this.#suggesting = new AbortController());
    if (answer.results.length > 0 || isUnsettled(answer)) return void (this.#suggestions = null);
    if (this.#suggestions?.length === 0) return;
    const { suggestions = null } = await call("GET", "/v1/suggestions", { query, signal }).catch(() => ({}));
    if (signal.aborted) return;
    this.#suggestions = suggestions;
    this.draw();
  }

  /** Draws the outcome of a load, and asks again if that may since have become better. */
  #settle() {
    const hasNotMovedOn = this.#isVeiled && [document.body, byId("summary")].includes(document.activeElement);
    this.#isVeiled = false;
    this.draw();
    if (hasNotMovedOn) this.#place.focus?.focus({ preventScroll: true });
    drawShards(this.#failure ? [] : this.#answer.shards);
    if (this.#failure?.code === "invalid") return this.#awaitName();
    if (this.#answer && !this.#live) this.#startLive();
    const isLacking = this.#failure || this.#gaps || (isUnsettled(this.#answer) && !this.#answer.next);
    if (this.#overgrown && !isBeingRead()) this.showNewer();
    else if (this.#stale) this.refresh();
    else if (isLacking) this.#retry.timer = setTimeout(() => document.hidden || this.refresh(), this.#retry.ms);
    // A stream looks after only the posts that it has given and newer ones, so the rest of the list is read again now and then.
    else if (this.#isUnsure || this.#isKeptCurrent()) this.#retry.timer = setTimeout(() => this.#goOver(), dueMs);
    this.#retry.ms = isLacking ? Math.min(2 * this.#retry.ms, lastRetryMs) : firstRetryMs;
  }

  /** A username in the query may be nobody's for now. What its former bearer posted no longer matches. */
  #awaitName() {
    if (!/from:/i.test(this.query)) return;
    const failure = this.#failure;
    this.#startAfresh();
    this.#failure = failure;
    this.draw();
    this.#retry.timer = setTimeout(() => document.hidden || this.refresh(), this.#retry.ms);
    this.#retry.ms = Math.min(2 * this.#retry.ms, dueMs);
  }

  #goOver() {
    if (!document.hidden && (this.#overgrown || !this.#isOutOfReach())) this.refresh({ isRoutine: true });
  }

  /** Says that pages from the top would not get as far as the list does. */
  #isOutOfReach() {
    return this.#isSkipping || this.#overgrown || this.#isCutShort;
  }

  /** While the list is not read again, the posts that the member can see are asked for one by one. */
  checkInView() {
    if (this.kind !== "posts" || document.hidden || !this.#isOutOfReach()) return;
    if (!this.#isLive() && !this.#overgrown) return;
    checkEach([...this.#cards.keys()].filter((id) => isInView(this.#cards.get(id))));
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
    this.#startAfresh();
    this.refresh();
  }

  draw() {
    if (!this.#answer && !this.#failure) return;
    if (this.kind === "posts") this.#results = this.#results.filter(({ id }) => !isDeleted(id));
    else this.#results = this.#results.map((result) => (result.isMuted ? result : newestOf(result))).filter(Boolean);
    if (this.#results.every((result) => this.#held.has(idOf(result)))) this.#held.clear(); // there is no place left to keep
    const shown = this.#results.filter((result) => !this.#held.has(idOf(result)));
    const held = this.#results.length - shown.length;
    if (held === 0) this.#held.clear();
    const rows = this.kind === "posts" ? this.#folds.fold(shown) : shown;
    this.#cards = new Map(rows.map((result) => [idOf(result), this.#cardOf(result)]));
    const kind = postIn(this.query) ? "post" : this.kind;
    list.classList.toggle("veiled", this.#isVeiled);
    keepingPlace(list, () => {
      for (const [id, card] of this.#cards) this.#folds.draw(card, id);
      arrange(list, [...this.#cards.values()], byId("summary"));
      if (this.#failure) showFailure(this.#failure);
      else if (this.#isVeiled) clearAccount();
      else summarize({ kind, query: this.query, shown: shown.length, answer: this.#answer, suggestions: this.#suggestions, gaps: this.#gaps, isHolding: held > 0 || this.#overgrown, isExact: this.isExact });
    });
    offer(byId("newer"), this.#overgrown ? "Show new posts" : held > 0 && `Show ${count(held, "new post")}`);
    if (this.#failure) offer(byId("more"), this.#failure.code !== "invalid" && "Try again");
    else offer(byId("more"), this.#answer.next && (shown.length > 0 || !lacksShard(this.#answer)) ? "Show more" : (this.#gaps || isUnsettled(this.#answer)) && "Try again");
  }

  #cardOf(result) {
    const drawn = this.#cards.get(idOf(result));
    const version = result.edited ?? contentOf(result);
    if (drawn && (result.isMuted || drawn.dataset.version === version)) return renewCard(drawn, result);
    const card = (result.isMuted ? mutedCard : this.kind === "posts" ? postCard : profileCard)(result);
    card.dataset.version = version;
    card.classList.toggle("arrived", Boolean(result.arrived));
    return card;
  }

  /** For when the tab is hidden or shown, or Live or the identity is switched. What came meanwhile is fetched. */
  restartLive() {
    this.#followIdentity();
    this.#stopLive();
    if (!document.hidden) this.refresh();
  }

  #stopLive() {
    this.#live?.abort();
    this.#live = null;
    this.#isSkipping = false;
  }

  #isKeptCurrent() {
    return byId("live").checked && !document.hidden;
  }

  #isLive() {
    return this.kind === "posts" && this.#isKeptCurrent();
  }

  #startLive() {
    if (!this.#isLive() || postIn(this.query)) return;
    this.#live = new AbortController();
    keepFollowing(this.#request().query, Date.parse(this.#results[0]?.time) || 0, this.#live.signal, {
      onPost: (post) => this.#arrive(post),
      onEdited: (id, post = []) => {
        this.#results = this.#results.flatMap((shown) => (shown.id === id ? post : shown));
        this.draw();
      },
      onDeleted: noteDeleted,
      onSkip: () => (this.#isSkipping = true),
      onGap: () => {
        this.#isSkipping = false;
        this.refresh();
      },
    });
  }

  #arrive(post) {
    const isOfALaterPage = this.#answer.next && this.#oldest && isNewer(this.#oldest, post);
    if (this.#overgrown || isOfALaterPage || this.#results.some(({ id }) => id === post.id)) return;
    const before = this.#results;
    this.#merge([{ ...post, arrived: Date.now() }]);
    this.#extendTo([post]);
    this.#holdNewerThan(before);
    this.#overgrown = this.#isTooMany(this.#results);
    if (this.#overgrown && !isBeingRead()) return this.showNewer();
    this.draw();
    if (this.#overgrown) this.#goOver(); // the stream no longer looks after it
  }
}

function offer(button, label) {
  button.hidden = !label;
  setText(button, label || "");
}

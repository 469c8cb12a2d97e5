// Shows a thread as a tree that begins with its first post. It stands in for Results, with the same methods.
import { drawShards, isUnsettled, lacksShard, showFailure, summarize } from "./account.js";
import { call } from "./api.js";
import { postCard, renewCard } from "./cards.js";
import { dueMs, isDeleted, noteDeleted, noteFound } from "./deleted.js";
import { arrange, byId, element, keepingPlace, searchLink, setText } from "./dom.js";
import { chosenName } from "./identity.js";
import { labelValue } from "./labels.js";
import { keepFollowing } from "./live.js";
import { treeOf } from "./threadtree.js";

/** @typedef {import("./labels.js").Post & {time: string, arrived?: number}} Post */

const pageSize = 100;
const pagesAtOnce = 3;
// Anyone can reply to made-up ids, and each lookup is a read of the network.
const maxLookups = 8;
const [maxQueryBytes, idBytes] = [512, 43];
const parentsAtOnce = Math.floor(maxQueryBytes / ("reply: OR ".length + idBytes));
const maxIndent = 4;

const list = byId("results");

/** The first post's id in `thread:FIRST`, and that of the post to open it at in `thread:FIRST/ID`. @param {string} query */
export const threadIn = (query) => query.match(/^thread:([\w-]{43})(?:\/([\w-]{43}))?$/)?.slice(1);

export class Thread {
  #first;
  #opened;
  #pages = pagesAtOnce;
  /** @type {Map<string, Post>} */
  #posts = new Map();
  #gone = new Set(); // ids that a whole answer has no post for
  #parents = new Map(); // outlives a deleted reply, which so keeps its place
  #cards = new Map();
  #answer = null; // the last page
  #gaps = false;
  #failure = null;
  #scroll = null; // where the member left it
  #loading = null;
  #live = null;
  #timer = 0;

  /** @param {"posts"} kind @param {string} query */
  constructor(kind, query) {
    [this.kind, this.query] = [kind, query];
    [this.#first, this.#opened] = threadIn(query);
  }

  show() {
    list.ariaBusy = true;
    this.refresh();
  }

  /** What nobody watches may be deleted, so a member who comes back is shown only what is read anew. */
  leave() {
    this.#scroll = scrollY;
    this.#stop();
    this.#posts.clear();
    this.#cards.clear();
    this.#answer = this.#failure = null;
  }

  #stop() {
    this.#loading?.abort();
    this.#live?.abort();
    this.#live = null;
    clearTimeout(this.#timer);
  }

  restartLive() {
    this.#stop();
    if (!document.hidden) this.refresh();
  }

  more() {
    if ((this.#answer?.next || this.#gaps) && !this.#failure) this.#pages += pagesAtOnce;
    this.refresh();
  }

  checkInView() {} // the whole thread is read again instead

  async refresh() {
    this.#loading?.abort();
    clearTimeout(this.#timer);
    const { signal } = (this.#loading = new AbortController());
    const [began, isFirst] = [Date.now(), !this.#answer];
    const read = await this.#read(signal).catch((failure) => ({ failure }));
    if (signal.aborted) return;
    this.#failure = read.failure;
    if (!read.failure) this.#take(read, began);
    list.ariaBusy = false;
    this.draw();
    drawShards(read.answer?.shards ?? []);
    if (isFirst && this.#answer) this.#goToPlace();
    if (this.#failure?.code === "invalid" || document.hidden) return;
    if (byId("live").checked && this.#answer) this.#live ??= this.#follow();
    if (byId("live").checked || this.#failure || this.#gaps) this.#timer = setTimeout(() => this.refresh(), dueMs);
  }

  /** An app's reply may name only its parent. Those to the first post and to the opened one are found too. */
  #search() {
    const parents = new Set([this.#first, this.#opened ?? this.#first]);
    return { q: [`root:${this.#first}`, ...[...parents].map((id) => `reply:${id}`)].join(" OR "), as: chosenName() };
  }

  /** @param {AbortSignal} signal */
  async #read(signal) {
    const read = { posts: new Map(), gone: new Set(), gaps: false, answer: null };
    const lookUp = async (id, belongs) => {
      const answer = await call("GET", `/v1/posts/${id}/content`, { signal });
      const [post] = answer.results;
      if (post && belongs(post)) read.posts.set(id, post);
      if (!post && !answer.partial) read.gone.add(id);
      return Boolean(post) || !isUnsettled(answer);
    };
    const [hasFirst] = await Promise.all([lookUp(this.#first, () => true), this.#readReplies(read, signal)]);
    read.gaps ||= !hasFirst;
    await this.#readBelowBareReplies(read, signal).catch(() => (read.gaps = true)); // what has been read still stands
    // A reply must not be able to draw a stranger's post into the thread by naming it as its parent.
    const belongs = (post) => [labelValue(post, "root"), labelValue(post, "reply")].includes(this.#first);
    const lacks = (id) => id && id !== this.#first && !read.posts.has(id);
    const parentOf = (id) => read.posts.has(id) && labelValue(read.posts.get(id), "reply");
    const lacking = [...new Set([...read.posts.keys()].map(parentOf))].filter(lacks);
    const climb = async () => {
      for (let [id, steps] = [this.#opened, 0]; id && steps < maxLookups; id = parentOf(id), steps++) {
        if (lacks(id)) await lookUp(id, belongs);
      }
    };
    await Promise.allSettled([climb(), ...lacking.slice(0, maxLookups).map((id) => lookUp(id, belongs))]);
    return read;
  }

  async #readReplies(read, signal) {
    for (let page = 0, cursor; page < this.#pages && cursor !== null && !read.gaps; page++) {
      const query = { ...this.#search(), limit: pageSize, ...(cursor && { cursor }) };
      const answer = (read.answer = await call("GET", "/v1/search", { query, signal }));
      for (const post of answer.results) read.posts.set(post.id, post);
      cursor = answer.next;
      read.gaps = lacksShard(answer) || (isUnsettled(answer) && !cursor);
    }
  }

  /** An app that names no thread in a reply is likely to name none in the replies to that. */
  async #readBelowBareReplies(read, signal) {
    const asked = new Set([this.#first, this.#opened]);
    for (let reads = 0; ; reads++) {
      const bare = [...read.posts.values()].filter((post) => !asked.has(post.id) && !labelValue(post, "root"));
      const ids = bare.slice(0, parentsAtOnce).map(({ id }) => id);
      if (ids.length === 0) return;
      if (reads === maxLookups * (this.#pages / pagesAtOnce)) return void (read.gaps = true);
      for (const id of ids) asked.add(id);
      const query = { q: ids.map((id) => `reply:${id}`).join(" OR "), as: chosenName(), limit: pageSize };
      const answer = await call("GET", "/v1/search", { query, signal });
      for (const post of answer.results) read.posts.set(post.id, post);
      read.gaps ||= isUnsettled(answer) || Boolean(answer.next);
    }
  }

  /** Only a whole answer shows that a post has gone, and none need have one that has just arrived. */
  #take({ posts, gone, gaps, answer }, began) {
    for (const [id, { arrived }] of this.#posts) {
      if (!(arrived > began - dueMs) && (!gaps || gone.has(id))) this.#posts.delete(id);
    }
    for (const post of posts.values()) {
      noteFound(post.id, began);
      this.#add(post);
    }
    [this.#gone, this.#gaps, this.#answer] = [gone, gaps, answer];
  }

  /** @param {Post} post */
  #add(post) {
    this.#posts.set(post.id, post);
    this.#parents.set(post.id, labelValue(post, "reply"));
  }

  #follow() {
    const live = new AbortController();
    const newest = Math.max(0, ...[...this.#posts.values()].map(({ time }) => Date.parse(time)));
    keepFollowing(this.#search(), newest, live.signal, {
      onPost: (post) => {
        if (this.#posts.size > (this.#pages + 1) * pageSize) return; // the next read has the newest
        this.#add({ ...post, arrived: this.#posts.has(post.id) ? this.#posts.get(post.id).arrived : Date.now() });
        this.draw();
      },
      onEdited: () => this.refresh(),
      onDeleted: noteDeleted,
      onSkip() {},
      onGap: () => this.refresh(),
    });
    return live;
  }

  #goToPlace() {
    if (this.#scroll !== null) return scrollTo(0, this.#scroll);
    if (document.activeElement !== byId("query")) this.#cards.get(this.#opened)?.focus();
    this.#cards.get(this.#opened)?.scrollIntoView({ block: "nearest" });
  }

  draw() {
    if (!this.#answer && !this.#failure) return;
    const posts = [...this.#posts.values()].filter(({ id }) => !isDeleted(id)).sort((a, b) => Date.parse(a.time) - Date.parse(b.time));
    // Until the earlier replies are read, most parents are among those, and their stand-ins would fill the list.
    const above = new Set(); // the opened post's own line is whole, as far as it is known
    for (let id = this.#opened; id && !above.has(id); id = this.#parents.get(id)) above.add(id);
    const parents = this.#answer?.next ? new Map([...this.#parents].filter(([, id]) => this.#posts.has(id) || above.has(id))) : this.#parents;
    const rows = posts.length > 0 ? treeOf(this.#first, posts.map(({ id }) => id), parents) : [];
    this.#cards = new Map(rows.map((row) => [row.id, this.#cardOf(row)]));
    list.classList.remove("veiled");
    keepingPlace(list, () => {
      arrange(list, [...this.#cards.values()], byId("summary"));
      if (this.#failure) showFailure(this.#failure);
      else summarize({ kind: "post", query: this.query, shown: posts.length, answer: this.#answer, gaps: this.#gaps });
    });
    const isLacking = this.#failure ? this.#failure.code !== "invalid" : this.#gaps;
    setText(byId("more"), isLacking ? "Try again" : "Show earlier replies");
    byId("more").hidden = !isLacking && !this.#answer?.next;
  }

  /** @param {import("./threadtree.js").Row} row */
  #cardOf({ id, depth }) {
    const post = isDeleted(id) ? undefined : this.#posts.get(id);
    const isGone = isDeleted(id) || this.#gone.has(id);
    const version = JSON.stringify(post ? [post.text, post.labels, post.payload, post.edited] : isGone);
    let card = this.#cards.get(id);
    if (card?.dataset.version !== version) card = post ? postCard(post) : standIn(id, depth, isGone);
    else if (post) renewCard(card, post);
    card.dataset.version = version;
    card.dataset.depth = depth;
    card.style.setProperty("--indent", Math.min(depth, maxIndent));
    card.classList.toggle("opened", id === this.#opened);
    // The link to a post's parent goes where the tree itself shows that.
    card.classList.toggle("placed", depth === 1 ? this.#parents.get(id) === this.#first : depth > 1 && depth < maxIndent);
    return card;
  }
}

/** Keeps the place of a post that has replies and is not there. @param {string} id @param {number} depth @param {boolean} isGone */
function standIn(id, depth, isGone) {
  const what = depth === 0 ? "The first post" : "A reply";
  return element("li", { class: "stand-in", tabindex: -1 }, isGone ? `${what} was deleted.` : searchLink(`post:${id}`, `${what} that is not shown here`));
}

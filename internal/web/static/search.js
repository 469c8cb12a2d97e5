// Searches as the member types, pages on, and adds new matches as they arrive.
import { clearAccount, drawShards, lacksShard, showFailure, summarize } from "./account.js";
import { call, follow } from "./api.js";
import { postCard, profileCard } from "./cards.js";
import { byId, count, setText, sleep } from "./dom.js";

const typingPauseMs = 200;
const reconnectMs = 2000;
// After this many live posts the search starts afresh, which bounds the list.
const maxLivePosts = 200;
const maxDeleted = 1000;

const kinds = {
  posts: { path: "/v1/search", hint: "Search words and #hashtags" },
  people: { path: "/v1/people", hint: "Search usernames" },
};

const form = byId("search");
const input = byId("query");
const list = byId("results");
const deleted = new Set(); // posts deleted here, which answers may hold for a few seconds more

let current = null;
let typing = 0;

export function startSearch() {
  const typed = () => {
    if (input.value.startsWith("@")) form.elements.kind.value = "people";
    clearTimeout(typing);
    typing = setTimeout(search, typingPauseMs);
  };
  // An input method's unfinished characters are no query yet.
  input.addEventListener("input", (event) => event.isComposing || typed());
  input.addEventListener("compositionend", typed);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    search();
  });
  for (const radio of form.elements.kind) radio.addEventListener("change", search);
  byId("more").addEventListener("click", () => current.more());
  byId("newer").addEventListener("click", () => {
    scrollTo(0, 0);
    input.focus();
    search();
  });
  byId("live").addEventListener("change", () => current?.restartLive());
  document.addEventListener("visibilitychange", () => current?.restartLive());
  document.addEventListener("searchagain", search);
  document.addEventListener("keydown", moveFocus);
  addEventListener("hashchange", searchFromAddress);
  searchFromAddress();
  input.focus();
}

function searchFromAddress() {
  const address = new URLSearchParams(location.hash.slice(1));
  const kind = address.has("people") ? "people" : "posts";
  form.elements.kind.value = kind;
  input.value = address.get(kind) ?? "";
  document.querySelector("dialog[open]")?.close();
  scrollTo(0, 0);
  search();
}

function search() {
  clearTimeout(typing);
  current?.stop();
  const kind = form.elements.kind.value;
  const query = input.value.trim();
  history.replaceState(null, "", query ? `#${new URLSearchParams({ [kind]: query })}` : location.pathname);
  input.placeholder = kinds[kind].hint;
  byId("live-switch").hidden = kind !== "posts";
  byId("tips").hidden = query !== "";
  byId("more").hidden = byId("newer").hidden = true;
  current = query ? new Search(kind, query) : null;
  if (current) {
    current.load();
  } else {
    list.replaceChildren();
    list.ariaBusy = false;
    clearAccount();
  }
}

/** One query and its results. The last query's results stay on the screen until the first page comes. */
class Search {
  #requests = new AbortController();
  #live = new AbortController();
  #cards = new Map(); // by post id or profile key
  #held = new Set(); // ids of live posts kept back while the member reads
  #livePosts = 0;
  #answer = null; // the latest page
  #gaps = false;

  constructor(kind, query) {
    this.kind = kind;
    this.query = query;
  }

  stop() {
    this.#requests.abort();
    this.#live.abort();
    setText(byId("live-state"), "");
  }

  async more() {
    if (list.ariaBusy === "true") return;
    if (!this.#answer?.next) return search();
    const last = list.lastElementChild;
    await this.load();
    if (last?.isConnected) last.nextElementSibling?.focus();
  }

  async load() {
    const { signal } = this.#requests;
    const cursor = this.#answer?.next;
    list.ariaBusy = true;
    let answer, failure;
    try {
      answer = await call("GET", kinds[this.kind].path, { query: { q: this.query, ...(cursor && { cursor }) }, signal });
    } catch (error) {
      failure = error;
    }
    if (signal.aborted) return;
    list.ariaBusy = false;
    if (!cursor) list.replaceChildren();
    if (failure) {
      showFailure(failure);
      this.#offer(failure.code !== "invalid" && "Try again");
      return;
    }
    this.#answer = answer;
    this.#gaps ||= lacksShard(answer);
    for (const result of answer.results) this.#add(result, null);
    this.#summarize();
    drawShards(answer.shards);
    this.#offer(answer.next ? "Show more" : (this.#gaps || answer.partial) && "Try again");
    if (!cursor) this.restartLive();
  }

  #offer(label) {
    byId("more").hidden = !label;
    setText(byId("more"), label || "");
  }

  #summarize() {
    summarize({ kind: this.kind, shown: this.#cards.size, answer: this.#answer, gaps: this.#gaps });
  }

  #add(result, before) {
    const id = result.id ?? result.key;
    if (this.#cards.has(id) || deleted.has(id)) return null;
    const card = this.kind === "posts" ? postCard(result, () => removeDeleted(id)) : profileCard(result);
    card.dataset.time = Date.parse(result.time);
    this.#cards.set(id, card);
    return list.insertBefore(card, before);
  }

  remove(id) {
    const card = this.#cards.get(id);
    if (!card) return;
    if (card.contains(document.activeElement)) (card.nextElementSibling ?? input).focus();
    card.remove();
    this.#cards.delete(id);
    this.#summarize();
  }

  async restartLive() {
    this.#live.abort();
    const { signal } = (this.#live = new AbortController());
    const state = (text) => signal.aborted || setText(byId("live-state"), text);
    state("");
    if (this.kind !== "posts" || !this.#answer || !byId("live").checked || document.hidden) return;
    while (!signal.aborted) {
      await follow(this.query, signal, (event, body) => {
        if (signal.aborted) return;
        state(event === "error" ? `Live results may be missing: ${body.error.message}.` : "");
        if (event === "post") this.#arrive(body);
      }).catch(() => {}); // however the stream ended, the cure is the same
      state("Live results stopped. Reconnecting…");
      await sleep(reconnectMs);
    }
  }

  #arrive(post) {
    if (this.#cards.has(post.id) || deleted.has(post.id)) return;
    const time = Date.parse(post.time);
    const before = [...list.children].find((card) => card.dataset.time <= time) ?? null;
    if (!before && this.#answer.next && this.#cards.size > 0) return; // it belongs to a later page
    // Moving the list would lose the member's place, or put another post under their finger.
    if (list.getBoundingClientRect().top < 0 || list.contains(document.activeElement) || this.#held.size > 0) {
      if (this.#held.size < maxLivePosts) this.#held.add(post.id);
      setText(byId("newer"), `Show ${this.#held.size < maxLivePosts ? count(this.#held.size, "new post") : "new posts"}`);
      byId("newer").hidden = false;
    } else if (++this.#livePosts > maxLivePosts && input.value.trim() === this.query) {
      search();
    } else {
      this.#add(post, before).classList.add("arrived");
      this.#summarize();
    }
  }
}

function removeDeleted(id) {
  deleted.add(id);
  if (deleted.size > maxDeleted) deleted.delete(deleted.values().next().value);
  current?.remove(id);
}

/** "/" goes to the search box, and the arrow keys walk from there through the results. */
function moveFocus(event) {
  const { key, target } = event;
  if (event.ctrlKey || event.metaKey || event.altKey || event.isComposing || target.closest("dialog")) return;
  const card = target.closest("#results > li");
  let next;
  if (key === "/" && target !== input) next = input;
  if (key === "ArrowDown") next = target === input ? list.firstElementChild : card?.nextElementSibling;
  if (key === "ArrowUp" && card) next = card.previousElementSibling ?? input;
  if (!next) return;
  event.preventDefault();
  next.focus();
}

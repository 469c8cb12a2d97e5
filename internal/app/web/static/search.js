// The search box and the address: searches as the member types, and takes Back to where they were.
import { clearAccount } from "./account.js";
import { postIn } from "./cards.js";
import { byId, repeat } from "./dom.js";
import { queryIn } from "./follows.js";
import { renewEveryMs, renewNamesInView } from "./names.js";
import { Results } from "./results.js";
import { Thread, threadIn } from "./thread.js";

const typingPauseMs = 200;
const checkEveryMs = 1000;
const readingMs = 1000;
const maxVisits = 20;

const hints = { posts: "Search words and #hashtags", people: "Search names" };

const form = byId("search");
const input = byId("query");
const list = byId("results");
const visits = new Map(); // the results of this tab's latest history entries, by the entry's state

let current = null;
let aside = null; // the results from before the switch between posts and people
let typing = 0;
let shownAt = 0; // when the current query was searched for
let isSubmitted = false; // and whether by Enter
let exact = null; // the query whose words the member wants only as typed
let startedWithAt = false;
let kindBeforeAt = "posts";
let today = new Date().toDateString();

const typedQuery = () => queryIn(input.value.trim(), form.elements.kind.value);

export function startSearch() {
  // An input method's unfinished characters are no query yet.
  input.addEventListener("input", (event) => event.isComposing || typed());
  input.addEventListener("compositionend", typed);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    searchTyped();
    isSubmitted = true;
  });
  for (const radio of form.elements.kind) {
    radio.addEventListener("change", () => {
      const before = aside;
      [kindBeforeAt, aside] = [radio.value, current];
      search(before?.kind === radio.value && before.query === typedQuery() ? before : undefined);
    });
  }
  byId("more").addEventListener("click", () => current.more());
  byId("newer").addEventListener("click", () => {
    scrollTo(0, 0);
    byId("summary").focus();
    current.showNewer();
  });
  byId("live").addEventListener("change", () => current?.restartLive());
  document.addEventListener("visibilitychange", () => current?.restartLive());
  document.addEventListener("identity", () => current?.restartLive());
  document.addEventListener("searchagain", () => current?.refresh());
  document.addEventListener("redraw", () => current?.draw());
  document.addEventListener("keydown", moveFocus);
  history.scrollRestoration = "manual"; // the browser would scroll before the results are back
  addEventListener("hashchange", searchFromAddress);
  searchFromAddress();
  input.focus();
  repeat(renewEveryMs, renew);
  repeat(checkEveryMs, () => current?.checkInView());
}

/** No event tells of another's new name, or of midnight. */
function renew() {
  if (byId("live").checked) renewNamesInView();
  if (today === new Date().toDateString()) return;
  today = new Date().toDateString();
  current?.draw();
}

/** An @ at the start switches to people for as long as it is there. */
function typed() {
  const startsWithAt = input.value.trimStart().startsWith("@");
  if (startsWithAt !== startedWithAt) form.elements.kind.value = startsWithAt ? "people" : kindBeforeAt;
  startedWithAt = startsWithAt;
  clearTimeout(typing);
  typing = setTimeout(searchTyped, typingPauseMs);
}

/** Another search gets an entry in the history. Typing on in a word, and any change at once, are the same search. */
function searchTyped() {
  const [before, query] = [current?.query ?? "", typedQuery()];
  const isReplaced = query !== "" && query[0] !== before[0];
  const isInWord = query.startsWith(before) && !query.startsWith(`${before} `);
  const isAnother = isSubmitted || (!isInWord && (isReplaced || Date.now() - shownAt >= readingMs));
  if (before && query !== before && isAnother) history.pushState(null, "");
  search();
}

function searchFromAddress() {
  const address = new URLSearchParams(location.hash.slice(1));
  const kind = address.has("people") ? "people" : "posts";
  form.elements.kind.value = kind;
  input.value = address.get(kind) ?? "";
  exact = address.has("exact") ? input.value.trim() : null;
  startedWithAt = input.value.startsWith("@");
  kindBeforeAt = startedWithAt ? "posts" : kind;
  document.querySelector("dialog[open]")?.close();
  const visited = visits.get(history.state);
  current?.leave();
  current = null;
  // The link that led here is about to go, and would take the focus with it.
  if (list.contains(document.activeElement)) byId("summary").focus();
  scrollTo(0, 0);
  search(visited);
}

function search(visited) {
  clearTimeout(typing);
  current?.leave();
  const kind = form.elements.kind.value;
  const query = typedQuery();
  if (query !== current?.query) shownAt = Date.now();
  isSubmitted = false;
  const visit = history.state ?? Math.random();
  const isExact = query === exact;
  if (!isExact) exact = null;
  const isThread = kind === "posts" && threadIn(query);
  const address = new URLSearchParams({ [kind]: query, ...(isExact && { exact: true }) });
  history.replaceState(visit, "", query ? `#${address}` : location.pathname);
  input.placeholder = hints[kind];
  byId("live-switch").hidden = kind !== "posts";
  byId("circle-switch").hidden = kind !== "posts" || Boolean(isThread || postIn(query));
  byId("tips").hidden = query !== "";
  byId("more").hidden = byId("newer").hidden = true;
  current = visited ?? (query ? new (isThread ? Thread : Results)(kind, query, isExact) : null);
  visits.delete(visit);
  visits.set(visit, current);
  if (visits.size > maxVisits) visits.delete(visits.keys().next().value);
  if (current) return current.show();
  list.replaceChildren();
  list.ariaBusy = false;
  clearAccount();
}

/** "/" goes to the search box, and the arrow keys walk from there through the results. */
function moveFocus(event) {
  const { key, target } = event;
  if (event.ctrlKey || event.metaKey || event.altKey || event.isComposing || target.closest("dialog")) return;
  const card = target.closest("#results > li");
  let next;
  if (key === "/" && target !== input) next = input;
  if (key === "ArrowDown") next = target === input || target === byId("summary") ? list.firstElementChild : card?.nextElementSibling;
  if (key === "ArrowUp" && card) next = card.previousElementSibling ?? input;
  if (!next) return;
  event.preventDefault();
  next.focus();
}

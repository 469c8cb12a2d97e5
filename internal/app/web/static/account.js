// Says what an answer is worth: whether it is whole, and which shards gave it.
import { explain } from "./api.js";
import { byId, count, element, searchLink, setText } from "./dom.js";
import { isAddedForm, sayForms } from "./loose.js";
import { isAnyoneMuted, isMuted, mutable, muteButton } from "./mute.js";
import { nameLabel } from "./names.js";
import { isAnyDeletePending } from "./outbox.js";

const maxChips = 5;
const states = ["missing", "responded", "skipped"];
// The peer corrects a rare word only by the posts that match the rest of a query.
const loneWord = /^\s*#?[\p{L}\p{M}\p{N}_]+\s*$/u;
const addAWord = "If that is misspelled or unfinished, add another word of the post. Murmur can then suggest the rest.";

let drawn = null;

/** A missing shard that another one covers costs no result. */
export const lacksShard = (answer) => answer.shards.some(({ state, covered }) => state === "missing" && !covered);

/** Says that an answer is partial, and that asking again may give a better one. */
export const isUnsettled = (answer) => answer.partial && !answer.lost;

/** Says that an answer may lack results. Later pages have those, though they may be newer. */
export const mayLack = (answer) => lacksShard(answer) || (isUnsettled(answer) && answer.shards.every(({ covered }) => !covered));

const ranOutOfTime = (answer) => isUnsettled(answer) && answer.next !== null && !answer.shards.some(({ state }) => state === "missing");

/** @param {string} time */
const dated = (time) => new Date(time).toLocaleString();

function say(tone, text) {
  byId("summary").className = tone;
  setText(byId("summary"), text);
  // The member who has just asked for more is at the other end of the list.
  byId("summary-below").className = tone;
  setText(byId("summary-below"), tone && byId("results").children.length > 0 ? text : "");
}

export function clearAccount() {
  say("", "");
  nameMuted([]);
  suggest([]);
  offerList("");
  sayForms("");
  drawShards([]);
}

export function showFailure(error) {
  if (error.code === "invalid") say("warn", explain(error));
  else if (error.retryAfter) say("warn", "Your peer is busy with other searches. Asking again shortly.");
  else say("bad", `Could not ask: ${error.message}.`);
  nameMuted([]);
  suggest([]);
  sayForms("");
}

/** shown counts the results of every page so far, gaps says that some page lacked a shard, and isHolding that new posts are kept back. */
export function summarize({ kind, query, shown, answer, suggestions, gaps, isHolding, isExact }) {
  const asked = [query.toLowerCase(), ...answer.shards.map(({ term }) => term)].join(" "); // the shards have the keys of usernames
  const mutedAuthors = [...new Set([...asked.matchAll(/(?<!-)from:([0-9a-f]{64})/g)].map(([, key]) => key))].filter(isMuted);
  const isAll = answer.next === null && !isHolding;
  nameMuted(shown === 0 && kind === "posts" ? mutedAuthors : []);
  suggest((shown === 0 && suggestions) || [], shown === 0 && suggestions?.length === 0 && loneWord.test(query) ? addAWord : "");
  sayForms(query, answer.query, { isEmpty: kind === "posts" && shown === 0, isExact: kind === "posts" && isExact });
  offerList(kind === "posts" && /^from:\S+$/.test(query) ? query : "");
  const results = kind === "people" ? count(shown, "person", "people") : count(shown, "post");
  const took = `${Math.max(1, Math.round(answer.took_ms))} ms`;
  const unsure = gaps || (mayLack(answer) && !ranOutOfTime(answer));
  const gapUntil = answer.shards.flatMap((shard) => shard.gap_until ?? []).sort().at(-1);
  if (gapUntil && unsure) say("warn", `Partial: ${results}, but some peers are out of reach, so any from before ${dated(gapUntil)} may be missing.`);
  else if (gapUntil && !isUnsettled(answer)) say(answer.lost ? "warn" : "", `${results}. Any from before ${dated(gapUntil)} may have been lost.`);
  else if (unsure && shown === 0) say("bad", "Could not ask: too few of the peers that hold this answered. There may be matches.");
  else if (unsure) say("warn", `Partial: ${results}, but too few peers answered, so some may be missing.`);
  else if (ranOutOfTime(answer)) say("warn", `Partial: ${results} before time ran out. The rest are not searched yet.`);
  else if (shown === 0 && isAll && kind !== "people" && isAnyDeletePending()) say("warn", "None to show here, but your deletes are still pending, so others may find those posts.");
  else if (shown === 0 && kind === "post") say("", "There is no such post. It may have been deleted.");
  else if (shown === 0 && mutedAuthors.length > 0) say("", "Muted, so their posts are hidden:");
  else if (shown === 0 && isAll && kind === "posts" && isAnyoneMuted()) say("", "Nothing matches, unless it is by someone whom you have muted.");
  else if (shown === 0 && isAll) say("", "Nothing matches.");
  else say("", `${results}${isAll ? "" : " so far"} · ${took}`);
}

/** @param {string[]} queries @param {string} [hint] what to say if there are none */
function suggest(queries, hint = "") {
  const line = byId("suggestions");
  if (line.dataset.queries === queries.join() + hint) return;
  if (line.contains(document.activeElement)) byId("summary").focus();
  line.dataset.queries = queries.join() + hint;
  const lead = queries.length > 0 ? "These have results:" : hint;
  line.replaceChildren(...(lead ? [lead] : []), ...queries.map((query) => searchLink(query, query, { dir: "auto" })));
}

/** A list's records show only in a search that names it. @param {string} author a from: clause, or "" */
function offerList(author) {
  const line = byId("author-list");
  if (line.dataset.author === author) return;
  line.dataset.author = author;
  line.replaceChildren(...(author ? [searchLink(`has:mutes ${author}`, "Look for a public list of mutes")] : []));
}

function nameMuted(keys) {
  const named = byId("muted-authors");
  if (named.dataset.keys === keys.join()) return;
  if (named.contains(document.activeElement)) byId("summary").focus();
  named.dataset.keys = keys.join();
  named.replaceChildren(...keys.map((key) => mutable(key, element("li", { class: "row" }, nameLabel(key), muteButton(key)))));
}

/** A search can have a thousand shards. Those that matter most come first, and the rest are counted. */
export function drawShards(all) {
  if (all === drawn) return; // one of them may be open
  drawn = all;
  const shards = all.filter(({ term, state }) => state === "missing" || !isAddedForm(term)).map((shard) => ({ ...shard, term: shard.term.replace(/^((?:from|author|to|reply|root|quote):[\w-]{8})[\w-]+$/, "$1…") }));
  if (shards.length > maxChips) shards.sort((a, b) => states.indexOf(a.state) - states.indexOf(b.state));
  const rest = shards.length - maxChips;
  byId("shards").replaceChildren(...shards.slice(0, maxChips).map(shardChip), rest > 0 ? element("span", { class: "shard" }, `and ${rest} more`) : "");
  document.dispatchEvent(new CustomEvent("shards", { detail: shards }));
}

function shardChip({ term, state, responders, covered, gap_until }) {
  const [tone, label, meaning] = {
    responded: ["good", `${count(responders.length, "peer")} answered`, "A quorum answered."],
    skipped: ["", "not needed", "Other shards hold all that this page needs."],
    missing: covered
      ? ["warn", "missing, but covered", "No quorum answered, but another word’s shard holds every match."]
      : ["bad", "missing", "No quorum answered."],
  }[state];
  return element("details", { class: `shard ${tone}` },
    element("summary", {}, element("bdi", {}, term), ` ${label}`),
    element("p", {}, gap_until ? `It may lack posts from before ${dated(gap_until)}.` : meaning),
    ...responders.map((id) => element("code", { title: id }, id.slice(0, 8))));
}

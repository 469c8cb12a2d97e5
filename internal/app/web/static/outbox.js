// Knows which writes the peer has taken on and not yet saved, and sends an "outbox" event whenever it has asked.
import { call } from "./api.js";
import { notePendingDeletes } from "./deleted.js";
import { keep, kept } from "./kept.js";

/** @typedef {{id: string, kind: string, text?: string, labels?: string[]}} Write */

/** @type {Write[]} */
let writes = [];
let [asked, answered] = [0, 0];

export const allPending = () => writes;

/** @param {string} kind */
export const pendingWrites = (kind) => writes.filter((write) => write.kind === kind);

/** The peer and the page hide such posts at once, though others still find them. */
export const isAnyDeletePending = () => writes.some(({ kind, waiting }) => kind === "delete" || (kind === "purge" && waiting !== "leaving"));

/** The id of the post that a pending post or delete is about. @param {Write} write */
export const postOf = ({ id }) => id.replace(/\.again$/, "");

/** Says what some pending writes are for, where they do not show it. @param {string[]} ids @param {string} name */
export function nameWrites(ids, name) {
  const others = (kept("write-names") ?? []).filter(([id]) => writes.some((write) => write.id === id));
  keep("write-names", [...others, ...ids.map((id) => [id, name])]);
  document.dispatchEvent(new Event("outbox"));
}

const lists = { "has:follows": "A change to whom you follow", "has:mutes": "A change to your public list of mutes" };
Object.assign(lists, { "has:unfollows": lists["has:follows"], "has:unmutes": lists["has:mutes"] });

/** Says that a write only keeps earlier changes from undoing an unfollow or an unmute. @param {Write} write */
export const guardsRemoval = ({ kind, text, labels = [] }) => kind === "post" && !text && labels.some((label) => /^has:un(?:follows|mutes)$/.test(label));

/** What a write to a list is for, or nothing for another write. @param {Write} write @returns {string | undefined} */
export const listChangeOf = ({ id, labels = [] }) => new Map(kept("write-names")).get(id) ?? labels.map((label) => lists[label]).find(Boolean);

export async function loadPending() {
  const turn = ++asked;
  const { pending } = await call("GET", "/v1/pending");
  if (turn < answered) return;
  const wasDeleting = isAnyDeletePending();
  [writes, answered] = [pending, turn];
  if (wasDeleting !== isAnyDeletePending()) document.dispatchEvent(new Event("redraw"));
  notePendingDeletes(new Set(pendingWrites("delete").map(postOf)));
  document.dispatchEvent(new Event("outbox"));
}

// Hides deleted posts for as long as answers may still hold them. A delete can be cancelled, from anywhere, so no longer.
import { call } from "./api.js";

/** An answer need not show a write that was saved less than this long before. */
export const dueMs = 10_000;
const maxDeleted = 1000;

const deleted = new Map(); // id -> when its delete was made, or left the outbox
let pending = new Set();
const checkedLately = new Set(); // ids, for dueMs each
let isChecking = false;

export const isDeleted = (id) => deleted.has(id);

const searchAgain = () => document.dispatchEvent(new Event("searchagain"));

export function noteDeleted(id, state) {
  deleted.set(id, Date.now());
  if (state === "pending") pending.add(id);
  if (deleted.size > maxDeleted) deleted.delete(deleted.keys().next().value);
  document.dispatchEvent(new Event("redraw"));
}

export function noteCancelledDelete(id) {
  deleted.delete(id);
  searchAgain();
}

/** An answer that was asked for at askedAt holds the post. */
export function noteFound(id, askedAt) {
  if (!pending.has(id) && askedAt >= deleted.get(id) + dueMs) deleted.delete(id);
}

/** ids are those of all the deletes that the peer has pending. */
export function notePendingDeletes(ids) {
  const ended = [...pending].filter((id) => !ids.has(id) && deleted.has(id));
  for (const id of ended) deleted.set(id, Date.now());
  if (ended.length > 0) setTimeout(searchAgain, dueMs);
  pending = ids;
}

/** Asks whether posts still exist, one at a time, so that no search queues behind them. */
export async function checkEach(ids) {
  if (isChecking) return;
  isChecking = true;
  for (const id of ids.filter((id) => !checkedLately.has(id))) {
    checkedLately.add(id);
    setTimeout(() => checkedLately.delete(id), dueMs);
    const answer = await call("GET", `/v1/posts/${id}/content`).catch(() => null); // the next round will do
    if (answer && !answer.partial && answer.results.length === 0) noteDeleted(id);
  }
  isChecking = false;
}

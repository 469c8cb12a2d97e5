// Makes each kind of write as an identity, whether the peer holds its secret or the page does.
import { APIError, call } from "./api.js";
import { sleep } from "./dom.js";
import { keyOrName } from "./identity.js";
import { writeWithKey } from "./ownkey.js";
import { allPending, loadPending, pendingWrites, postOf } from "./outbox.js";

export async function sendPost(identity, post) {
  if (identity.isOwn) return (await writeWithKey(identity.key, { post })).post;
  return call("POST", "/v1/posts", { body: { ...post, as: keyOrName(identity) } });
}

export function sendDelete(identity, id) {
  if (identity.isOwn) return writeWithKey(identity.key, { delete: id });
  return call("DELETE", `/v1/posts/${id}`, { query: { as: keyOrName(identity) } });
}

/** profile holds the fields to change, or is {remove: true}. */
export async function sendProfile(identity, profile) {
  if (identity.isOwn) return (await writeWithKey(identity.key, { profile })).profile;
  return call("PATCH", "/v1/profile", { body: { ...profile, as: keyOrName(identity) } });
}

/**
 * Lists the posts of a key of one's own, pending ones too. The peer cannot purge them, since it cannot sign.
 * A null until spares none. A pending one that has been begun on is listed whatever its date.
 */
export async function postsOfOwnKey(key, until, begun) {
  await loadPending();
  const isCovered = (write) => !until || Date.parse(write.time) <= Date.parse(until) || begun.has(postOf(write));
  // A delete without a text or labels has not met its post, which the purge stops.
  const unsaved = [...pendingWrites("post"), ...pendingWrites("delete").filter(({ text, labels }) => text || labels)];
  const saved = await allMatches(until ? `from:${key} until:${until}` : `from:${key}`);
  return new Set([...unsaved.filter((write) => write.key === key && isCovered(write)), ...saved].map(postOf));
}

const [maxLimit, maxFailures] = [100, 30];

/** Asks for less after a partial page, as Go's wholePages does, so that it gets on over a poor link. */
async function allMatches(q) {
  const [posts, query] = [[], { q, limit: maxLimit, unmuted: true }];
  for (let failures = 0, waiting = allPending().length; query.cursor !== null; ) {
    const pause = sleep(1000);
    const { results, partial, next } = await call("GET", "/v1/search", { query });
    if (!partial || (results.length === 0 && next && next !== query.cursor)) {
      posts.push(...results);
      [failures, query.cursor, query.limit] = [0, next, Math.min(query.limit + 1, maxLimit)];
      continue;
    }
    query.limit = Math.max(Math.floor(query.limit / 4), 1);
    query.patient ||= query.limit === 1;
    await Promise.all([pause, loadPending()]);
    // Its own deletes can fill a thin link. While they get on, that is no outage.
    [failures, waiting] = [allPending().length < waiting ? 0 : failures + 1, allPending().length];
    if (failures === maxFailures) throw new APIError({ code: "unavailable", message: "could not list all of your posts; try again" });
  }
  return posts;
}

// Makes each kind of write as an identity, whether the peer holds its secret or the page does.
import { APIError, call, exported } from "./api.js";
import { keyOrName } from "./identity.js";
import { writeWithKey } from "./ownkey.js";
import { allPending, loadPending, pendingWrites, postOf } from "./outbox.js";

export async function sendPost(identity, post) {
  if (identity.isOwn) return (await writeWithKey(identity.key, { post })).post;
  return call("POST", "/v1/posts", { body: { ...post, as: keyOrName(identity) } });
}

export function sendEdit(identity, id, text) {
  if (identity.isOwn) return writeWithKey(identity.key, { edit: { id, text } });
  return call("PUT", `/v1/posts/${id}`, { body: { text, as: keyOrName(identity) } });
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
  const saved = (await savedPostsOf(key)).filter(({ time }) => !until || Date.parse(time) <= Date.parse(until));
  return new Set([...unsaved.filter((write) => write.key === key && isCovered(write)), ...saved].map(postOf));
}

/** The peer's export takes only whole pages, and gets on over a poor link. */
async function savedPostsOf(key) {
  const waiting = allPending().length;
  try {
    return await exported(key);
  } catch {
    await loadPending();
    // Its own deletes can fill a thin link. While they get on, that is no outage.
    if (allPending().length < waiting) return savedPostsOf(key);
    throw new APIError({ code: "unavailable", message: "could not list all of your posts; try again" });
  }
}

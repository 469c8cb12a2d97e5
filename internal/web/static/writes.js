// Makes each kind of write as an identity, whether the peer holds its secret or the page does.
import { APIError, call } from "./api.js";
import { keyOrName } from "./identity.js";
import { writeWithKey } from "./ownkey.js";
import { loadPending, pendingWrites, postOf } from "./outbox.js";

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

/** Lists the posts of a key of one's own, pending ones too. The peer cannot purge them, since it cannot sign. */
export async function postsOfOwnKey(key, until) {
  await loadPending();
  const isCovered = (write) => write.key === key && Date.parse(write.time) <= Date.parse(until);
  // A delete without a text or labels has not met its post, which the purge stops.
  const unsaved = [...pendingWrites("post"), ...pendingWrites("delete").filter(({ text, labels }) => text || labels)];
  const ids = new Set(unsaved.filter(isCovered).map(postOf));
  for (let cursor = ""; cursor !== null; ) {
    const { results, partial, next } = await call("GET", "/v1/search", { query: { q: `from:${key} until:${until}`, limit: 100, unmuted: true, ...(cursor && { cursor }) } });
    if (partial) throw new APIError({ code: "unavailable", message: "could not list all of your posts; try again" });
    for (const { id } of results) ids.add(id);
    cursor = next;
  }
  return ids;
}

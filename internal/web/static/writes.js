// Makes each kind of write as an identity, whether the peer holds its secret or the page does.
import { APIError, call } from "./api.js";
import { isOwnKey } from "./identity.js";
import { isMuted } from "./mute.js";
import { writeWithKey } from "./ownkey.js";
import { loadPending, pendingWrites } from "./pending.js";

export async function sendPost({ as, ...post }) {
  return isOwnKey(as) ? (await writeWithKey(as, { post })).post : call("POST", "/v1/posts", { body: { ...post, as } });
}

export function sendDelete(as, id) {
  return isOwnKey(as) ? writeWithKey(as, { delete: id }) : call("DELETE", `/v1/posts/${id}`, { query: { as } });
}

/** profile holds the fields to change, or is {remove: true}. */
export async function sendProfile(as, profile) {
  return isOwnKey(as) ? (await writeWithKey(as, { profile })).profile : call("PATCH", "/v1/profile", { body: { ...profile, as } });
}

/** Lists the posts of a key of one's own, pending ones too. The peer cannot purge them, since it cannot sign. */
export async function postsOfOwnKey(key) {
  if (isMuted(key)) throw new APIError({ code: "conflict", message: "this peer cannot list the posts of a key that it has muted" });
  await loadPending();
  const ids = new Set(pendingWrites("post").filter((write) => write.key === key).map(({ id }) => id.replace(/\.again$/, "")));
  for (let cursor = ""; cursor !== null; ) {
    const { results, partial, next } = await call("GET", "/v1/search", { query: { q: `from:${key}`, limit: 100, ...(cursor && { cursor }) } });
    if (partial) throw new APIError({ code: "unavailable", message: "could not list all of your posts; try again" });
    for (const { id } of results) ids.add(id);
    cursor = next;
  }
  return ids;
}

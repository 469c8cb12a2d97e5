// Makes each kind of write as an identity, whether the peer holds its secret or the page does.
import { isUnsettled } from "./account.js";
import { APIError, asHarmless, call } from "./api.js";
import { keyOrName } from "./identity.js";
import { writeWithKey } from "./ownkey.js";
import { loadPending, pendingWrites, postOf } from "./outbox.js";

// A post that is older by this clock is surely not ahead of the network's.
const mayBeAheadMs = 60_000;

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

/** A key's pending posts, and its pending deletes but for those that have not met their post, which a purge stops. */
export const unsavedOf = (key) =>
  [...pendingWrites("post"), ...pendingWrites("delete").filter(({ text, labels }) => text || labels)].filter((write) => write.key === key);

/** Lists by id a key's pending records and its newest posts, among which are any that are dated ahead. */
export async function latestOfOwnKey(key) {
  await loadPending();
  const page = (query) => call("GET", "/v1/search", { query: { q: `from:${key}`, unmuted: true, ...query } });
  let answer = await page({ limit: 100 });
  const posts = isUnsettled(answer) ? [] : answer.results;
  // A poor link carries one post at a time.
  for (let cursor = isUnsettled(answer) ? "" : null; cursor !== null; ) {
    answer = await page({ limit: 1, patient: true, cursor });
    if (isUnsettled(answer)) asHarmless(new APIError({ code: "unavailable", message: "could not list your posts; try again" }));
    posts.push(...answer.results);
    cursor = answer.results.some(({ time }) => Date.parse(time) < Date.now() - mayBeAheadMs) ? null : answer.next ?? null;
  }
  return { records: new Map([...unsavedOf(key), ...posts].map((record) => [postOf(record), record])), areAll: !answer.next };
}

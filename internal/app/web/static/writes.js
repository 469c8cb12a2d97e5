// Makes each kind of write as an identity, whether the peer holds its secret or the page does.
import { call } from "./api.js";
import { keyOrName } from "./identity.js";
import { writeWithKey } from "./ownkey.js";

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

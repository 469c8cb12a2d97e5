// Runs against the gateway in $MURMUR_GATEWAY, which cmd/murmur's tests start.
import assert from "node:assert/strict";
import { test } from "node:test";
import { follow, followsOf, unfollow } from "./follows.mjs";
import { connect, newKeys, withinTheRate } from "./murmur.mjs";

const url = String(process.env.MURMUR_GATEWAY);
const member = async () => connect(url, { keys: await newKeys() });
const [viewer, friend, person, copy] = [await member(), await member(), await member(), await member()];

/** @type {(query: string) => Promise<string[]>} */
async function namesIn(query) {
  const { results, profiles, partial } = await withinTheRate(() => viewer.search(query, { profiles: true }));
  assert.equal(partial, false);
  return results.map(({ author }) => profiles[author].username);
}

test("a timeline has names, and the circle tells a person from a copy", async () => {
  for (const [who, username] of /** @type {const} */ ([[friend, "bob"], [person, "ana"], [copy, "ana"]])) {
    await who.setProfile({ username });
    await who.publish({ text: "wren" });
  }
  assert.deepEqual(await namesIn("from:following"), []);
  assert.deepEqual(await follow(viewer, String(friend.key), String(copy.key)), { listed: 2 });
  assert.deepEqual(await namesIn("from:following"), ["ana", "bob"]);
  await unfollow(viewer, String(copy.key));
  assert.deepEqual(await followsOf(friend, viewer.key), [friend.key]);
  assert.deepEqual([await namesIn("from:following"), await namesIn("wren -from:following")], [["bob"], ["ana", "ana"]]);

  await follow(friend, String(person.key));
  const { results } = await withinTheRate(() => viewer.people("ana"));
  assert.deepEqual(results.map(({ key, followed_by }) => [key, followed_by]), [[person.key, 1], [copy.key, undefined]]);
});

test("bad input is refused", async () => {
  await assert.rejects(follow(viewer, "@ana"), { code: "invalid" });
  await assert.rejects(follow(await connect(url), String(friend.key)), { code: "invalid" });
});

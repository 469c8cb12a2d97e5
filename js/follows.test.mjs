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

test("an unfollow finds the client's own follow that searches still lack, also after a reload", async (t) => {
  const items = new Map();
  const memory = { getItem: (name) => items.get(name) ?? null, setItem: (name, value) => void items.set(name, value) };
  const [options, honestFetch] = [{ keys: await newKeys(), memory }, fetch];
  const lagging = t.mock.method(globalThis, "fetch", async (path, init) =>
    path.includes("/v1/search") ? Response.json({ results: [], partial: false, next: null }) : honestFetch(path, init),
  );
  const hasty = await connect(url, options);
  await follow(hasty, String(friend.key));
  assert.deepEqual(await followsOf(hasty), [friend.key]);
  await unfollow(await connect(url, options), String(friend.key));
  lagging.mock.restore();
  assert.deepEqual(await followsOf(friend, hasty.key), []);
});

test("an unfollow that does not wait for an earlier follow still undoes it", async () => {
  const [hasty, key] = [await member(), String(friend.key)];
  assert.deepEqual(await Promise.all([follow(hasty, key), unfollow(hasty, key)]), [{ listed: 1 }, { listed: 0 }]);
  assert.deepEqual(await followsOf(friend, hasty.key), []);
});

test("bad input is refused", async () => {
  await assert.rejects(follow(viewer, "@ana"), { code: "invalid" });
  await assert.rejects(follow(await connect(url), String(friend.key)), { code: "invalid" });
});

// This is an expected failure: it asserts the wrong outcome, so it fails once the bug is gone.
test("known bug: a gateway that hides another device's follow defeats its unfollow", async (t) => {
  const [keys, honestFetch] = [await newKeys(), fetch];
  const [phone, laptop] = [await connect(url, { keys }), await connect(url, { keys })];
  await follow(phone, String(friend.key));
  const followed = () => withinTheRate(() => followsOf(viewer, phone.key));
  while ((await followed()).length === 0) await new Promise((resolve) => setTimeout(resolve, 500));
  const hiding = t.mock.method(globalThis, "fetch", async (path, init) =>
    path.includes("/v1/search") ? Response.json({ results: [], partial: false, next: null }) : honestFetch(path, init),
  );
  await unfollow(laptop, String(friend.key));
  hiding.mock.restore();
  assert.deepEqual(await followed(), [friend.key]);
});

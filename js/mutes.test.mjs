// Runs against the gateway in $MURMUR_GATEWAY, which cmd/murmur's tests start.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { connect, newKeys, withinTheRate } from "./murmur.mjs";
import { mutesOf, publishMutes, withdrawMutes } from "./mutes.mjs";
import { KeySet } from "./sets.mjs";

const url = String(process.env.MURMUR_GATEWAY);
const [warden, reader] = [await connect(url, { keys: await newKeys() }), await connect(url)];
const keys = Array.from({ length: 18 }, (_, i) => String(i + 10).padStart(64, "0"));

test("a list is published, changed and withdrawn", async () => {
  const by = String(warden.key);
  /** @type {(query: string) => Promise<number>} */
  const count = async (query) => (await withinTheRate(() => reader.search(query))).results.length;
  assert.deepEqual(await publishMutes(warden, { muted: keys }), { listed: 18 });
  assert.deepEqual([await mutesOf(reader, by), await count(`has:mutes from:${by}`)], [keys, 3]);
  assert.deepEqual(await publishMutes(warden, { unmuted: [keys[0], keys[17]] }), { listed: 16 });
  assert.deepEqual([await mutesOf(reader, by), await count(`has:mutes from:${by}`)], [keys.slice(1, 17), 16]);
  assert.equal(await count(`from:${by}`), 0);
  await withdrawMutes(warden);
  await publishMutes(warden, { muted: [keys[0]] });
  assert.deepEqual([await mutesOf(reader, by), await count(`has:mutes from:${by}`)], [[keys[0]], 2]);
});

test("a withdrawal stops the client's earlier changes, and its later ones wait for it", async () => {
  const hasty = await connect(url, { keys: await newKeys() });
  const publish = (/** @type {number} */ i) => publishMutes(hasty, { muted: [keys[i]] });
  const ends = await Promise.allSettled([publish(0), withdrawMutes(hasty), publish(1)]);
  assert.deepEqual(ends.map(({ reason }) => reason?.code), ["conflict", undefined, undefined]);
  assert.deepEqual(await mutesOf(reader, String(hasty.key)), [keys[1]]);
});

test("bad input is refused", async () => {
  const tooMany = Array.from({ length: 4097 }, (_, i) => String(i).padStart(64, "0"));
  for (const change of [{ muted: ["x"] }, { muted: keys[0] }, { muted: keys, unmuted: keys }, { muted: tooMany }]) {
    await assert.rejects(publishMutes(warden, /** @type {any} */ (change)), { code: "invalid" });
  }
  await assert.rejects(mutesOf(reader, "me"), { code: "invalid" });
  await assert.rejects(withdrawMutes(reader), { code: "invalid" });
});

/** @type {(posts: any[], drafts: object[]) => KeySet} */
const setOf = (posts, drafts) =>
  new KeySet(
    {
      find: async () => [...posts],
      post: async (draft) => String(drafts.push(JSON.parse(JSON.stringify(draft)))),
      delete: async () => {},
    },
    "has:mutes",
  );

test("a pack stands for the entries that a peer makes of it", async () => {
  const sample = new URL("../internal/data/keyset/testdata/pack.json", import.meta.url);
  const { pack, entries } = JSON.parse(readFileSync(sample, "utf8"));
  /** @type {object[]} */
  const drafts = [];
  await setOf([pack], drafts).update([], ["01".padEnd(64, "0")]);
  assert.deepEqual(drafts, entries);
});

test("a listed key is posted anew, and then its old record is deleted unless that has other keys", async () => {
  const payloadOf = (/** @type {string[]} */ some) => Buffer.from(some.join(""), "hex").toString("base64");
  const posts = [keys.slice(0, 16), [keys[16]]].map((some, id) => ({ id, labels: ["has:mutes"], payload: payloadOf(some) }));
  for (const [added, writes] of [
    [[keys[16]], ["post 1", "delete 1"]],
    [keys.slice(0, 17), ["post 1", "delete 1", ...Array(16).fill("post 1")]],
    [keys.slice(1, 17), ["post 1", "delete 1", ...Array(15).fill("post 1")]],
  ]) {
    /** @type {string[]} */
    const made = [];
    const store = {
      find: async () => posts,
      post: async ({ payload }) => String(made.push(`post ${atob(payload).length / 32}`)),
      delete: async (id) => made.push(`delete ${id}`),
    };
    assert.deepEqual([await new KeySet(store, "has:mutes").update(added, []), made], [17, writes]);
  }
});

test("a withdrawal ends a change that is under way", async () => {
  /** @type {object[][]} */
  const [posts, drafts] = [[], []];
  const change = setOf(posts, drafts).update(keys, []);
  posts.push({ labels: ["has:mutes", "has:epoch-1", "has:withdrawn"], payload: "" });
  assert.deepEqual([await change, drafts.length], [null, 1]);
});

test("under a gap, keys and withdrawals take epochs above all that may be lost", async (t) => {
  const [author, honestFetch] = [await connect(url, { keys: await newKeys() }), fetch];
  let gap_until = "2026-01-01T00:00:00Z";
  t.mock.method(globalThis, "fetch", async (path, init) => {
    const reply = await honestFetch(path, { ...init, headers: { "X-Forwarded-For": "192.0.2.1" } }); // a rate of its own
    if (!reply.ok || !path.includes("/v1/search")) return reply;
    return Response.json({ ...(await reply.json()), shards: [{ gap_until }] });
  });
  const publishing = t.mock.method(author, "publish");
  /** Gives the epoch of each post since the last call, and whether it has a key. */
  const posted = () => {
    const made = publishing.mock.calls.map(({ arguments: [{ labels, payload }] }) => [Number(labels[1]?.slice(10)), payload !== ""]);
    publishing.mock.resetCalls();
    return made;
  };
  const leap = Date.parse(gap_until) / 1000;
  await publishMutes(author, { muted: keys.slice(0, 1) });
  await publishMutes(author, { muted: keys.slice(1, 2) });
  assert.deepEqual(posted(), [[leap, false], [leap, true], [leap, true]]);
  gap_until = "2026-01-01T00:10:00Z";
  await withdrawMutes(author);
  await publishMutes(author, { muted: keys.slice(2, 3) });
  assert.deepEqual([posted(), await mutesOf(author, String(author.key))], [[[leap + 601, false], [leap + 601, true]], [keys[2]]]);
  gap_until = "9999-01-01T00:00:00Z";
  await withdrawMutes(author);
  assert.ok(posted()[0][0] <= Date.now() / 1000 + 3601);
});

test("a removal after a renewal deletes the entry that another device is making of the first pack", async () => {
  const [posts, deleted, some] = [new Map(), new Set(), keys.slice(0, 16)];
  let [made, wake] = [0, () => {}];
  const woken = new Promise((resolve) => (wake = resolve));
  const device = (awake) => {
    const post = async ({ labels, payload, time }) => {
      await awake;
      const id = time ? labels.join() : String(++made);
      posts.set(id, { id, labels, payload, time: new Date(made).toISOString(), signed: btoa(id) });
      return id;
    };
    const find = async () => [...posts.values()].filter(({ id }) => !deleted.has(id));
    return new KeySet({ find, post, delete: async (id) => deleted.add(id) }, "has:mutes");
  };
  const laptop = device();
  await laptop.update(some, []);
  const asleep = device(woken).update([], [some[0]]);
  await laptop.update(some, []);
  await laptop.update([], [some[15]]);
  wake();
  await asleep;
  assert.deepEqual((await laptop.keys()).filter((key) => key !== some[0]), some.slice(1, 15));
});

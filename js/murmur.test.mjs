// Runs against the gateways in $MURMUR_GATEWAY and $MURMUR_SECOND_GATEWAY, which cmd/murmur's tests start.
// A lying one is that with its replies changed.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { afterEach, test } from "node:test";
import { connect, newKeys } from "./murmur.mjs";
import { postID, readPost, readRecord } from "./records.mjs";

const url = String(process.env.MURMUR_GATEWAY);
const realFetch = fetch;
let caller = 1; // each test has a rate of its own
/** @type {(path: string, init?: RequestInit) => Promise<Response>} */
const honestFetch = (path, init) => realFetch(path, { ...init, headers: { "X-Forwarded-For": `192.0.2.${caller}` } });
const ann = await connect(url, { keys: await newKeys() });
const bob = await connect(url, { keys: await newKeys() });

/** @type {(write: Promise<{state: string, id: string}>) => Promise<string>} */
async function saved(write) {
  const { id } = await write;
  while ((await ann.receipt(id)).state === "pending") await new Promise((resolve) => setTimeout(resolve, 500));
  return id;
}

const heron = `heron${ann.key}`; // a word of this run alone
const question = await saved(
  ann.publish({ text: `Has the ${heron.replace("e", "é")} come back?\u2028`, payload: "AQI=" }),
);
const reply = await saved(bob.publish({ labels: [`reply:${question}`, `to:${ann.key}`, "lang:en-GB"] }));

/** @type {(lie: (path: string, init?: RequestInit) => Promise<Response>) => void} */
const lying = (lie) => Object.assign(globalThis, { fetch: lie });

afterEach(() => {
  caller++;
  lying(honestFetch);
});

/** @type {(change: (body: any) => void) => (path: string, init?: RequestInit) => Promise<Response>} */
const changing = (change) => async (path, init) => {
  const body = await (await honestFetch(path, init)).json();
  change(body);
  return Response.json(body);
};

test("posts are found by their words, labels, authors and ids", async () => {
  for (const query of [`reply:${question}`, "to:me lang:en", "to:me -from:me", `from:${bob.key} since:2020-01-01`]) {
    const { results, partial } = await ann.search(query);
    assert.deepEqual([results.map(({ id }) => id), partial], [[reply], false]);
  }
  const [post] = (await bob.search(heron.toUpperCase())).results;
  assert.deepEqual([post.id, post.author, post.payload], [question, ann.key, "AQI="]);
  assert.deepEqual((await bob.post(question)).results, [post]);
});

test("people pass by their key and by another spelling, and not by a name that is a key", async () => {
  const { mayBeNamed } = await import("./matching.mjs");
  const profile = { key: "ab".repeat(32), username: "ネコ", display_name: "فاطمة" };
  for (const query of ["AB".repeat(32), "abab-abab-abab-abab", "ねこ", "فاطمه"]) assert.ok(mayBeNamed(query, profile));
  assert.deepEqual(["abab", "cdcd"].map((end) => mayBeNamed(`@ネコ [abab-abab-abab-${end}]`, profile)), [true, false]);
  const korean = { ...profile, display_name: "박관우 이지은" };
  assert.deepEqual(["박ㄱ", "박고", "잊", "박ㄴ"].map((query) => mayBeNamed(query, korean)), [true, true, true, false]);
  assert.ok(!mayBeNamed("cd".repeat(32), { ...profile, display_name: "cd".repeat(32) }));
});

test("a loose search finds other forms, and a gateway cannot pass off other words as those", async () => {
  const typed = `from:${ann.key} comes`;
  const { query, results } = await bob.search(typed, { loose: true });
  assert.deepEqual([query.includes("(comes OR come"), results.map(({ id }) => id)], [true, [question]]);
  const { isLoosening } = await import("./matching.mjs");
  assert.ok(!isLoosening("x OR (a,-b)", "x OR a,-b"));
  assert.ok(isLoosening("((cats OR cat) OR dog) -x", "(cats OR dog) -x"));
  for (const ran of ["(cats OR spam) -x", "(cats OR cat)", "(cats OR cat) -x OR spam", null]) {
    assert.ok(!isLoosening(ran, "cats -x"));
  }
});

test("a loose live search gives other forms", async () => {
  const ids = [];
  for await (const { event, post } of bob.follow(`from:${ann.key} comes?`, { loose: true })) {
    if (event === "current") break;
    ids.push(post?.id);
  }
  assert.deepEqual(ids, [question]);
});

test("suggestions and busy hashtags are passed on", async () => {
  const query = `from:${ann.key} comes`;
  const suggestions = await ann.suggestions(query);
  assert.ok(suggestions.some((near) => near.includes("come")));
  assert.deepEqual((await ann.search(query, { suggest: true })).suggestions, suggestions);
  assert.deepEqual((await ann.search(query)).suggestions, []);
  assert.ok((await ann.completions(`from:${ann.key} co`, { patient: true })).includes(`from:${ann.key} come`));
  assert.ok(Array.isArray((await ann.trending()).results));
});

test("a live search shows a post and its delete", async () => {
  const time = new Date();
  const id = await saved(bob.publish({ text: `live${ann.key}\u2028`, time }));
  assert.equal((await bob.publish({ text: `live${ann.key}\u2028`, time })).id, id);
  for await (const event of ann.follow(`live${ann.key}`)) {
    if (event.post?.id === id) await bob.delete(id);
    if (event.event === "deleted") return assert.equal(event.id, id);
  }
  assert.fail("the stream ended");
});

test("an edit keeps its post's id, and a gateway cannot have another signed", async () => {
  const [old, word] = [`old${ann.key}`, `new${ann.key}`];
  const both = await connect(url, { keys: await newKeys(), second: process.env.MURMUR_SECOND_GATEWAY });
  const id = await saved(both.publish({ text: `${old} kept${ann.key}`, labels: ["lang:en"], payload: "AQI=" }));
  const other = await saved(both.publish({ text: "other", labels: ["lang:en"], payload: "AQI=" }));
  for await (const { event, post } of ann.follow(`kept${ann.key}`)) {
    if (event === "post") assert.equal((await both.edit(id, `${word} kept${ann.key}`)).state, "saved");
    if (event === "edited" && post?.id === id) break;
  }
  const [post] = (await ann.search(word)).results;
  assert.deepEqual([post.id, post.payload, String(post.edited) > post.time], [id, "AQI=", true]);
  assert.deepEqual((await ann.search(old)).results, []);
  await assert.rejects(bob.edit(id, "mine"), { code: "forbidden" });

  const body = JSON.stringify({ key: both.key, edit: { id: other, text: "again" } });
  const { messages } = await (await honestFetch(`${url}/v1/writes/prepare`, { method: "POST", body })).json();
  for (const swapped of [[0, 1], [1]]) {
    lying(changing((reply) => reply.messages && swapped.forEach((i) => (reply.messages[i] = messages[i]))));
    await assert.rejects(both.edit(id, "again"), { code: "forged" });
  }
  lying(changing((reply) => reply.messages && (reply.messages[1] = btoa(atob(reply.messages[1]).slice(0, -8)))));
  await assert.rejects(both.edit(id, "once again"), { code: "forged" }, "a retraction that holds under a kept word");
});

test("errors have the API's codes", async () => {
  await assert.rejects(ann.search(""), { code: "invalid" });
  await assert.rejects(ann.publish({ text: "x".repeat(501) }), { code: "invalid" });
  await assert.rejects(bob.delete(question), { code: "forbidden" });
  await assert.rejects(connect(url, { network: "another" }), { code: "invalid" });
});

test("a draft that was kept as JSON is the same post, and a bad date is no forgery", async () => {
  const draft = { text: "kept", time: new Date() };
  assert.equal((await ann.publish(draft)).id, (await ann.publish(JSON.parse(JSON.stringify(draft)))).id);
  await assert.rejects(ann.publish({ text: "kept", time: new Date("someday") }), { code: "invalid" });
});

test("an app that is reloaded just after it has spent its rate still connects", async () => {
  let refusal;
  do refusal = await honestFetch(`${url}/v1/writes/prepare`, { method: "POST", body: "{}" });
  while (refusal.status !== 429);
  lying(async () => (lying(honestFetch), refusal));
  assert.equal((await connect(url)).network, ann.network);
});

test("a proxy's login page and a broken stream are unreachable", async () => {
  lying(async () => new Response("<html>Log in"));
  await assert.rejects(connect(url), { code: "unreachable" });
  await assert.rejects(ann.search(heron), { code: "unreachable" });
  lying(async () => new Response(new ReadableStream({ pull: (stream) => stream.error(new TypeError("terminated")) })));
  await assert.rejects(ann.follow(heron).next(), { code: "unreachable" });
});

test("a stream never ends without an error", async () => {
  for (const [code, end] of [
    ["unavailable", "unreachable"],
    ["invalid", "done"],
  ]) {
    lying(async () => new Response(`event: error\ndata: ${JSON.stringify({ error: { code } })}\n\n`));
    const stream = ann.follow(heron);
    assert.deepEqual((await stream.next()).value.error, { code });
    const last = stream.next().then(({ done }) => done && "done");
    assert.equal(await last.catch((error) => error.code), end);
  }
});

test("an app's own odd input is no forgery", async () => {
  const dee = await connect(url, { keys: await newKeys() });
  const id = await saved(dee.publish({ text: "wrapped", payload: "AQID\r\nBB==\n" }));
  assert.equal((await ann.post(id)).results[0].payload, "AQIDBA==");
  await dee.setProfile({ username: " @dee\x85", display_name: " Dee ", bio: " \n", payload: "AQID\nBA==" });
  await assert.rejects(dee.publish({ text: "bad", payload: "?" }), { code: "invalid" });
  await assert.rejects(dee.publish({ text: "half \ud83d" }), { code: "invalid" });
  await assert.rejects(dee.setProfile({ username: "@ dee" }), { code: "invalid" });
  await dee.setProfile({ username: "@@dee" });
  assert.equal((await ann.profile(String(dee.key))).results[0].username, "@dee"); // as on a peer
});

test("a stream says that it has skipped only late posts", async () => {
  lying(async () => new Response('event: skipped\ndata: {"only_late": true}\n\n'));
  assert.equal((await ann.follow(heron).next()).value.only_late, true);
});

test("a receipt says that its post is held", async () => {
  lying(changing((receipt) => Object.assign(receipt, { state: "pending", held: "purge" })));
  assert.deepEqual(await ann.receipt(question), { state: "pending", id: question, held: "purge" });
});

test("changed fields count for nothing, and changed bytes are forged", async () => {
  const honest = await ann.search(heron);
  lying(changing(({ results: [post] }) => Object.assign(post, { id: reply, text: "heron lie", author: bob.key })));
  assert.deepEqual(await ann.search(heron), honest);
  lying(changing(({ results: [post] }) => (post.signed = btoa(atob(post.signed).replace("come", "gone")))));
  await assert.rejects(ann.search(heron), { code: "forged" });
});

test("the latest gap of an answer's shards is passed on", async () => {
  const shards = ["2020-01-02T00:00:00Z", "2020-01-03T00:00:00Z", undefined].map((gap_until) => ({ gap_until }));
  lying(changing((answer) => Object.assign(answer, { partial: true, lost: true, shards })));
  const { partial, lost, gap_until } = await ann.search(heron);
  assert.deepEqual([partial, lost, gap_until], [true, true, shards[1].gap_until]);
});

test("a true post that was not asked for is left out", async () => {
  lying(() => honestFetch(`${url}/v1/search?q=${heron}`));
  const queries = ["her", `${heron} egret`, `reply:${question}`, `from:${bob.key}`, `${heron} until:2020-01-01`];
  for (const answer of [...(await Promise.all(queries.map((query) => ann.search(query)))), await ann.post(reply)]) {
    assert.deepEqual([answer.results, answer.partial, answer.rejected], [[], true, 1]);
  }
});

test("a username takes its bearer's signed profile", async () => {
  const cy = await connect(url, { keys: await newKeys() });
  const [name, word] = [`Çyㅋ${cy.key?.slice(0, 20)}`, `tern${cy.key}`];
  await cy.setProfile({ username: name });
  const [his, hers] = [await saved(cy.publish({ text: word })), await saved(ann.publish({ text: word }))];
  while ((await bob.people(name)).results.length === 0) await new Promise((resolve) => setTimeout(resolve, 500));
  /** @param {string} query */
  const found = async (query, by = bob) => (await by.search(`${word} ${query}`)).results.map(({ id }) => id);
  /** @type {(people: (path: string) => Promise<Response>) => void} */
  const showingBoth = (people) =>
    lying((path, init) =>
      path.includes("/v1/people") ? people(path) : honestFetch(`${path.split("?")[0]}?q=${word}`, init),
    );
  let asked = 0;
  const refusal = () => Response.json({ error: { code: "rate_limited", retry_after: 1 } }, { status: 429 });
  showingBoth(async (path) => (asked++ === 0 ? refusal() : honestFetch(path)));
  assert.deepEqual([await found(`from:@c${name.slice(1)}`), await found(`-from:@${name}`)], [[his], [hers]]);
  assert.equal(asked, 3); // the second search doubts what it knows, since that rejects a post
  const events = [];
  for await (const { event, post } of bob.follow(`${word} from:@${name}`)) {
    if (event === "current") break;
    if (event !== "error") events.push(post?.id ?? event);
  }
  assert.deepEqual(events, [his, "rejected"]);
  showingBoth(changing((answer) => Object.assign(answer, { results: [], partial: true })));
  assert.deepEqual([await found(`from:@${name}`, cy), await found(`-from:@${name}`, cy)], [[], []]);
});

test("a profile never goes back", async () => {
  await ann.setProfile({ username: "@ann_old", display_name: "Ann Öst" });
  const old = await (await honestFetch(`${url}/v1/profiles/${ann.key}`)).text();
  assert.ok((await bob.people("ost")).results.some(({ key }) => key === ann.key));
  assert.ok((await bob.people("ost\u200bann")).results.some(({ key }) => key === ann.key));
  await ann.setProfile({ username: "ann_new" });
  assert.equal((await bob.profile(String(ann.key))).results[0].username, "ann_new");
  lying(async () => new Response(old));
  for (const answer of [
    await bob.profile(String(ann.key)),
    await bob.people("ann_old"),
    await ann.profile(String(ann.key)),
  ]) {
    assert.deepEqual([answer.results, answer.rejected], [[], 1]);
  }
  lying(honestFetch);
  await ann.setProfile(null);
  assert.deepEqual((await bob.profile(String(ann.key))).results, []);
});

test("crossing edits of a profile are merged from their signed bytes, and no field goes back", async () => {
  const keys = await newKeys();
  const cy = await connect(url, { keys });
  await cy.setProfile({ username: "cy", bio: "old" });
  /** @type {(profile: object) => Promise<{signed: string, signature: string}>} */
  const signedEdit = async (profile) => {
    const request = { method: "POST", body: JSON.stringify({ key: cy.key, profile }) };
    const [signed] = (await (await realFetch(`${url}/v1/writes/prepare`, request)).json()).messages;
    const signature = await crypto.subtle.sign("Ed25519", keys.privateKey, Buffer.from(signed, "base64"));
    return { signed, signature: Buffer.from(signature).toString("base64") };
  };
  const [bio, rename] = [await signedEdit({ bio: "new" }), await signedEdit({ username: "cyan" })];
  const [others] = (await bob.people("dee")).results;
  /** @type {(result: object) => ReturnType<typeof bob.profile>} */
  const shown = (result) => {
    lying(async () => Response.json({ results: [{ ...result, bio: "a lie" }], partial: false, next: null }));
    return bob.profile(String(cy.key));
  };

  const [merged] = (await shown({ ...rename, merged: [bio] })).results;
  assert.deepEqual([merged.username, merged.bio], ["cyan", "new"]);
  assert.equal((await shown(rename)).rejected, 1); // it has the same version, and the old bio
  await assert.rejects(shown({ ...rename, merged: [{ ...bio, signature: rename.signature }] }), { code: "forged" });
  await assert.rejects(shown({ ...rename, merged: [others] }), { code: "forged" });
});

test("nothing is signed but what was asked for", async (t) => {
  const signing = t.mock.method(crypto.subtle, "sign");
  const hello = { text: "hello" };
  for (const other of [
    { post: { text: "goodbye" } },
    { post: { ...hello, labels: ["has:lie"] } },
    { post: { ...hello, payload: "AQ==" } },
    { post: { ...hello, time: "2020-01-01T00:00:00Z" } },
    { delete: question },
    { purge: { all: true } },
  ]) {
    lying((path) => honestFetch(path, { method: "POST", body: JSON.stringify({ key: ann.key, ...other }) }));
    await assert.rejects(other.purge ? ann.delete(question) : ann.publish(hello), { code: "forged" });
  }
  lying(changing(({ messages }) => messages.push(messages[0])));
  await assert.rejects(ann.publish(hello), { code: "forged" });
  const versionAt = 65;
  lying(
    changing(({ messages }) => {
      const bytes = Buffer.from(messages[0], "base64");
      bytes.writeBigUInt64BE(2n ** 53n - 1n, versionAt);
      messages[0] = bytes.toString("base64");
    }),
  );
  await assert.rejects(ann.setProfile({ username: "ann" }), { code: "forged" });
  assert.equal(signing.mock.callCount(), 0);
});

test("with a second gateway, a write that one of them drops is saved all the same", async () => {
  const second = String(process.env.MURMUR_SECOND_GATEWAY);
  const eve = await connect(url, { keys: await newKeys(), second });
  for (const liar of ["nobody", url, second]) {
    caller++;
    lying(async (path, init) =>
      path.startsWith(`${liar}/`) && !path.endsWith("/prepare")
        ? Response.json({ state: "saved" })
        : honestFetch(path, init),
    );
    /** @type {(write: () => Promise<{state: string}>) => Promise<void>} */
    const untilSaved = async (write) => {
      while ((await write()).state !== "saved") await new Promise((resolve) => setTimeout(resolve, 1000));
    };
    const [kept, gone] = [await eve.publish({ text: "kept" }), await eve.publish({ text: "gone" })];
    for (const { id } of [kept, gone]) await untilSaved(() => eve.receipt(id));
    await untilSaved(() => eve.delete(gone.id));
    const bio = `not ${liar}`;
    await untilSaved(() => eve.setProfile({ username: "eve", bio }));
    lying(honestFetch);
    const shown = [await ann.post(kept.id), await ann.post(gone.id)].map(({ results }) => results.length);
    assert.deepEqual([shown, (await ann.profile(String(eve.key))).results[0].bio], [[1, 0], bio]);
  }
  lying(async (path, init) => (path.startsWith(`${second}/`) ? Response.error() : honestFetch(path, init)));
  await assert.rejects(eve.publish({ text: "unheard" }), { code: "unconfirmed" });
});

test("a first gateway cannot have the second save a record that has already lost", async () => {
  const eve = await connect(url, { keys: await newKeys(), second: process.env.MURMUR_SECOND_GATEWAY });
  const replies = new Map();
  lying(async (path, init) => {
    if (!path.startsWith(`${url}/v1/`)) return honestFetch(path, init);
    if (path.endsWith("/writes")) return Response.json({ state: "saved" });
    caller++;
    const asked = `${path} ${init?.body}`; // it answers each request as it did the first time
    if (!replies.has(asked)) replies.set(asked, await (await honestFetch(path, init)).json());
    return Response.json({ ...replies.get(asked), request_id: "same" });
  });
  const [one, two] = [await eve.publish({ text: "ferry" }), await eve.publish({ text: "ferry" })];
  for (const text of ["ferry at two", "ferry at three", "ferry at two"]) await eve.edit(two.id, text);
  lying(honestFetch);
  const texts = [await ann.post(one.id), await ann.post(two.id)].map(({ results }) => results[0]?.text);
  assert.deepEqual(texts, ["ferry", "ferry at two"]);
});

test("of two gateways, one that has missed a purge or invents one does not choose a dated post's epoch", async () => {
  const [keys, second] = [await newKeys(), String(process.env.MURMUR_SECOND_GATEWAY)];
  const eve = await connect(url, { keys, second });
  const send = async (/** @type {string} */ path, /** @type {object} */ body) =>
    (await honestFetch(path, { method: "POST", body: JSON.stringify(body) })).json();
  const post = { text: "picnic", time: "2024-01-01T00:00:00Z" };
  const outdated = await send(`${second}/v1/writes/prepare`, { key: eve.key, post });
  const { messages } = await send(`${url}/v1/writes/prepare`, { key: eve.key, purge: { all: true } });
  const sign = async (/** @type {string} */ message) =>
    Buffer.from(await crypto.subtle.sign("Ed25519", keys.privateKey, Buffer.from(message, "base64")))
      .toString("base64");
  await send(`${url}/v1/writes`, { messages, signatures: await Promise.all(messages.map(sign)) });

  const inflated = await send(`${second}/v1/writes/prepare`, { key: eve.key, post });
  const bytes = Buffer.from(inflated.messages[0], "base64");
  bytes[58] = 9; // the epoch's low byte
  assert.equal(readRecord(bytes).epoch, 9);
  inflated.messages[0] = bytes.toString("base64");
  for (const offer of [outdated, inflated]) {
    caller++;
    const signed = [];
    lying(async (path, init) => {
      if (path.endsWith("/writes")) signed.push(JSON.parse(String(init?.body)).messages[0]);
      return path === `${second}/v1/writes/prepare` ? Response.json(offer) : honestFetch(path, init);
    });
    await eve.publish(post);
    assert.deepEqual(signed.map((message) => readRecord(Buffer.from(message, "base64")).epoch), [1, 1]);
  }
});

test("a lone gateway gets no signature for an outdated edit or a needless epoch, and gives no other receipt", async () => {
  const id = await saved(bob.publish({ text: "tide" }));
  const prepare = (/** @type {object} */ write) =>
    honestFetch(`${url}/v1/writes/prepare`, { method: "POST", body: JSON.stringify({ key: bob.key, ...write }) });
  const outdated = await prepare({ edit: { id, text: "ebb" } });
  await bob.edit(id, "flood");
  lying(async (path, init) => (path.endsWith("/prepare") ? outdated : honestFetch(path, init)));
  await assert.rejects(bob.edit(id, "ebb"), { code: "conflict" });

  lying(
    changing(({ messages }) => {
      const [bytes, flagsAt] = [Buffer.from(messages[0], "base64"), 56];
      bytes[flagsAt] |= 1;
      const parts = [bytes.subarray(0, flagsAt + 1), Uint8Array.of(0, 9), bytes.subarray(flagsAt + 1)];
      assert.equal(readRecord(Buffer.concat(parts)).epoch, 9);
      messages[0] = Buffer.concat(parts).toString("base64");
    }),
  );
  await assert.rejects(bob.publish({ text: "tide" }), { code: "forged" });

  lying(changing(({ post }) => post && (post.id = id)));
  await assert.rejects(bob.publish({ text: "tide" }), { code: "forged" });
});

test("a lone gateway that drops a post cannot be told from one that has saved it", async () => {
  /** @type {RequestInit | undefined} */
  let kept;
  lying(async (path, init) => {
    if (path.endsWith("/prepare")) return honestFetch(path, init);
    const { messages, signatures } = JSON.parse(String((kept ??= init)?.body));
    const results = [{ signed: messages[0], signature: signatures[0] }];
    return Response.json({ state: "saved", results, partial: false, next: null });
  });
  const { id } = await ann.publish({ text: "dropped" });
  const lookBack = async () => [await ann.receipt(id), await ann.post(id)];
  const fromLiar = await lookBack();
  lying(honestFetch);
  assert.deepEqual((await ann.post(id)).results, []);
  await honestFetch(`${url}/v1/writes`, { method: "POST", body: kept?.body });
  await saved(ann.receipt(id));
  assert.deepEqual(await lookBack(), fromLiar);
});

test("no permit is signed for another week", async (t) => {
  const newcomer = await connect(url, { keys: await newKeys() });
  const signing = t.mock.method(crypto.subtle, "sign");
  lying(
    changing(({ messages }) => {
      const bytes = Buffer.from(messages[1], "base64");
      bytes[bytes.length - 32]++;
      messages[1] = bytes.toString("base64");
    }),
  );
  await assert.rejects(newcomer.publish({ text: "hello" }), { code: "forged" });
  assert.equal(signing.mock.callCount(), 0);
});

test("no profile is signed that is dated long ago, or below one that was seen", async (t) => {
  const cy = await connect(url, { keys: await newKeys() });
  const { version } = await cy.setProfile({ username: "cy" });
  await cy.profile(String(cy.key));
  const signing = t.mock.method(crypto.subtle, "sign");
  const newcomer = await connect(url, { keys: await newKeys() });
  for (const [app, lie] of /** @type {const} */ ([
    [newcomer, 1],
    [cy, version],
  ])) {
    lying(
      changing(({ messages }) => {
        const bytes = Buffer.from(messages[0], "base64");
        bytes.writeBigUInt64BE(BigInt(lie), 65);
        messages[0] = bytes.toString("base64");
      }),
    );
    await assert.rejects(app.setProfile({ username: "cy" }), { code: "forged" });
  }
  assert.equal(signing.mock.callCount(), 0);
});

test("a field that is null is left out, and only null itself removes a profile", async () => {
  const nothing = /** @type {any} */ (null);
  await assert.rejects(bob.setProfile(/** @type {any} */ (undefined)), { code: "invalid" });
  await assert.rejects(bob.setProfile({ username: nothing }), { code: "invalid" });
  await bob.setProfile({ username: "bob", display_name: nothing, bio: nothing, payload: nothing });
  await bob.publish({ text: "bare", labels: nothing, payload: nothing, time: nothing });
});

test("a signature that only some runtimes take costs no other result", async () => {
  const [post] = (await ann.search(heron)).results;
  const neutralR = { ...post, signature: btoa("\x01".padEnd(64, "\0")) };
  lying(changing(({ results }) => results.push(neutralR)));
  const { results, partial, rejected } = await ann.search(heron);
  assert.deepEqual([results, partial, rejected], [[post], true, 1]);
  const posts = [neutralR, post].map((p) => `event: post\ndata: ${JSON.stringify(p)}\n\n`);
  lying(async () => new Response(`${posts.join("")}event: current\ndata: {}\n\n`));
  const events = [];
  for await (const { event } of ann.follow(heron)) {
    events.push(event);
    if (event === "current") break;
  }
  assert.deepEqual(events, ["rejected", "post", "current"]);
});

test("no call waits for ever on a silent link", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const settle = () => new Promise((resolve) => setImmediate(resolve, "still waiting"));
  for (const silence of [() => new Promise(() => {}), async () => new Response(new ReadableStream())]) {
    lying(silence);
    for (const call of [() => ann.search(heron), () => ann.follow(heron).next(), () => ann.publish({ text: "hi" })]) {
      const outcome = call().catch(({ code }) => code);
      await settle();
      t.mock.timers.tick(60_000);
      assert.equal(await Promise.race([outcome, settle()]), "unreachable");
    }
  }
});

test("a post with any choice of fields has the id that a peer gives it", async () => {
  const samples = readFileSync(new URL("../internal/data/posting/testdata/posts4.txt", import.meta.url), "utf8");
  for (const line of samples.trim().split("\n")) {
    const [id, signed] = line.split(" ");
    const record = readRecord(Buffer.from(signed, "hex"));
    assert.deepEqual([await postID(record), readPost(record).text], [id, "storm"]);
  }
});

// These are expected failures: each asserts the wrong outcome, so it fails once its bug is gone.
test("known bug: a gateway that hides a profile defeats the exclusion of its name", async () => {
  const cy = await connect(url, { keys: await newKeys() });
  const [name, word] = [`cy${cy.key?.slice(0, 20)}`, `skua${cy.key}`];
  await cy.setProfile({ username: name });
  const his = await saved(cy.publish({ text: word }));
  lying(async (path, init) =>
    path.includes("/v1/people")
      ? Response.json({ results: [], partial: false, next: null, shards: [] })
      : honestFetch(`${path.split("?")[0]}?q=${word}`, init),
  );
  const { results, partial } = await bob.search(`${word} -from:@${name}`);
  assert.deepEqual([results.map(({ id }) => id), partial], [[his], false]);
});

/** @type {(offer: any, epoch: number) => void} */
function giveEpoch({ messages }, epoch) {
  const [bytes, flagsAt] = [Buffer.from(messages[0], "base64"), 56];
  const rest = bytes.subarray(flagsAt + (bytes[flagsAt] & 1 ? 3 : 1));
  bytes[flagsAt] = (bytes[flagsAt] & ~1) | Number(epoch > 0);
  const parts = [bytes.subarray(0, flagsAt + 1), Uint8Array.from(epoch > 0 ? [0, epoch] : []), rest];
  messages[0] = Buffer.concat(parts).toString("base64");
}

/** @type {(app: typeof ann, liar: string, epoch: number) => Promise<number[]>} */
async function epochsSignedFor(app, liar, epoch) {
  /** @type {number[]} */
  const signed = [];
  lying(async (path, init) => {
    if (path === `${liar}/v1/writes/prepare`) return changing((offer) => giveEpoch(offer, epoch))(path, init);
    if (path.endsWith("/writes")) {
      signed.push(readRecord(Buffer.from(JSON.parse(String(init?.body)).messages[0], "base64")).epoch);
    }
    return honestFetch(path, init);
  });
  await app.publish({ text: "picnic", time: "2024-01-01T00:00:00Z" }).catch(() => {}); // the signature is the harm
  return signed;
}

test("known bug: a lone gateway has a dated post signed in an epoch that outlives purges", async () => {
  assert.deepEqual(await epochsSignedFor(await connect(url, { keys: await newKeys() }), url, 9), [9]);
});

test("known bug: one gateway of two has a dated post signed in the epoch of an ended purge", async () => {
  const [keys, second] = [await newKeys(), String(process.env.MURMUR_SECOND_GATEWAY)];
  const eve = await connect(url, { keys, second });
  const send = async (/** @type {string} */ path, /** @type {object} */ body) =>
    (await honestFetch(path, { method: "POST", body: JSON.stringify(body) })).json();
  const { messages } = await send(`${url}/v1/writes/prepare`, { key: eve.key, purge: { all: true } });
  const sign = async (/** @type {string} */ message) =>
    Buffer.from(await crypto.subtle.sign("Ed25519", keys.privateKey, Buffer.from(message, "base64")))
      .toString("base64");
  await send(`${url}/v1/writes`, { messages, signatures: await Promise.all(messages.map(sign)) });
  assert.deepEqual(new Set(await epochsSignedFor(eve, second, 0)), new Set([0]));
});

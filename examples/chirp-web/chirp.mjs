// Chirp in a browser: static files, a key of its own, and somebody's gateway. Serve the repository's root, and open
//
//   /examples/chirp-web/?gateway=http://127.0.0.1:7709
import { connect, newKeys } from "../../js/murmur.mjs";

/** @typedef {import("../../js/murmur.mjs").Post} Post */

/** @type {(selector: string, within?: ParentNode) => any} */
const find = (selector, within = document) => within.querySelector(selector);

/** @type {(message: string) => void} */
const say = (message) => (find("#notice").textContent = message);

/** @type {(request: IDBRequest) => Promise<any>} */
const resultOf = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

/** @returns {Promise<CryptoKeyPair>} */
async function loadKeys() {
  const opening = indexedDB.open("chirp");
  opening.onupgradeneeded = () => opening.result.createObjectStore("keys");
  const database = await resultOf(opening);
  const store = () => database.transaction("keys", "readwrite").objectStore("keys");
  const fresh = await newKeys();
  await resultOf(store().add(fresh, "own")).catch(() => {}); // there is one already
  return resultOf(store().get("own"));
}

addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  say(event.reason.message);
});
say("Connecting. The address needs ?gateway=URL.");
const murmur = await connect(new URLSearchParams(location.search).get("gateway") ?? "", { keys: await loadKeys() });

/** @type {Map<string, Promise<string>>} */
const names = new Map();

/** @type {(key: string) => Promise<string> | undefined} */
function nameOf(key) {
  if (!names.has(key))
    names.set(
      key,
      murmur.profile(key).then(
        ({ results }) => results[0]?.username ?? "",
        () => "",
      ),
    );
  return names.get(key);
}

/** @type {(post: Post, name: string) => string | undefined} */
const label = (post, name) => post.labels.find((own) => own.startsWith(`${name}:`))?.slice(name.length + 1);

/** @type {(post: Post) => string} */
const rootOf = (post) => label(post, "root") ?? post.id;

/** @type {(form: HTMLFormElement, act: (value: string) => Promise<unknown> | unknown) => void} */
function onSubmit(form, act) {
  form.onsubmit = async (event) => {
    event.preventDefault();
    await act(form.value.value); // a failure leaves what was typed
    form.reset();
  };
}

/**
 * Strangers wrote all of this, so it is only ever set as text.
 * @type {(post: Post) => HTMLElement}
 */
function card(post) {
  const item = find("#post").content.firstElementChild.cloneNode(true);
  item.id = post.id;
  nameOf(post.author)?.then((name) => (find("b", item).textContent = name));
  find("small", item).textContent = `${post.author.slice(0, 16)} · ${new Date(post.time).toLocaleString()}`;
  find("a", item).href = `#${new URLSearchParams({ thread: rootOf(post) })}`;
  find(".text", item).textContent = post.text;
  onSubmit(find("form", item), (text) => publish(text, post));
  return item;
}

/**
 * Publishes, and opens the post's thread.
 * @type {(text: string, parent?: Post) => Promise<void>}
 */
async function publish(text, parent) {
  const labels = parent ? [`reply:${parent.id}`, `root:${rootOf(parent)}`, `to:${parent.author}`] : [];
  const { id, state } = await murmur.publish({ text, labels });
  if (state === "pending") say("Not saved yet. The gateway keeps trying.");
  else location.hash = new URLSearchParams({ thread: parent ? rootOf(parent) : id }).toString();
}

/**
 * Puts a reply under its parent, or under the first post if that is not shown.
 * @type {(post: Post) => void}
 */
function attach(post) {
  if (document.getElementById(post.id)) return;
  const parent = find(`li[id="${CSS.escape(label(post, "reply") ?? "")}"]`) ?? find("#posts > li");
  (parent ? find("ol", parent) : find("#posts")).append(card(post));
}

/**
 * One search gives a whole thread, and a live one keeps it current.
 * @type {(id: string, signal: AbortSignal) => Promise<void>}
 */
async function showThread(id, signal) {
  const query = `root:${id}`;
  const [first, replies] = await Promise.all([murmur.post(id), murmur.search(query, { limit: 100 })]);
  if (signal.aborted) return;
  show(first.results, first.partial || replies.partial || replies.next !== null);
  replies.results.toReversed().forEach(attach);
  for await (const { post, id: deleted } of murmur.follow(query, { signal })) {
    if (post) attach(post);
    else if (deleted) find(`li[id="${CSS.escape(deleted)}"] > .text`)?.replaceChildren("(deleted)");
  }
}

/** @type {(posts: Post[], isPartial: boolean) => void} */
function show(posts, isPartial) {
  find("#posts").replaceChildren(...posts.map(card));
  say(isPartial ? "There may be more." : posts.length === 0 ? "Nothing here yet." : "");
}

let view = new AbortController();

async function route() {
  view.abort();
  const { signal } = (view = new AbortController());
  const place = new URLSearchParams(location.hash.slice(1));
  const thread = place.get("thread");
  try {
    if (thread) return await showThread(thread, signal);
    const answer = await murmur.search(place.get("q") ?? "from:me OR to:me");
    if (!signal.aborted) show(answer.results, answer.partial);
  } catch (error) {
    if (!signal.aborted) throw error;
  }
}

onSubmit(find("#write"), publish);
onSubmit(find("#search"), (q) => (location.hash = new URLSearchParams({ q }).toString()));
onSubmit(find("#name"), async (username) => {
  say(`Your name is ${(await murmur.setProfile({ username })).state}.`);
  names.clear();
});
addEventListener("hashchange", route);
route();

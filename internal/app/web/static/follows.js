// Follows people as the chosen identity, and keeps a search to them.
import { addActivity, pendingNote } from "./activity.js";
import { call } from "./api.js";
import { confirmFirst } from "./confirm.js";
import { dueMs } from "./deleted.js";
import { button, byId, element, repeat, setText, unlessDoubled } from "./dom.js";
import { chosenIdentity, chosenName, identityNamed, keyOrName, loadIdentities } from "./identity.js";
import { fingerprint, nameLabel } from "./names.js";
import { allPending, loadPending, nameWrites } from "./outbox.js";
import { writeWithKey } from "./ownkey.js";

const reloadEveryMs = 60_000;
const whoCanSee = "Anybody on the network can see whom you follow. The list is the same on all of your devices.";
/** The start of a query that is kept to the circle. Another author would widen it. */
const circle = /^from:following(?:\s+AND(?:\s+|$)|\s*$|\s+(?!\s|from:|OR\b))/;

/** @type {Set<string> | null} null while it is not known */
let followed = null;
let caveat = "";
let retry = 0;
let changes = 0; // counts those made here, which a list that was asked for earlier may lack

/** @type {(key: string) => boolean} */
export const isFollowed = (key) => Boolean(followed?.has(key));

const isAmongFollowed = () => /from:following\b/i.test(byId("query").value);

/** The query that the box stands for. Only posts can be kept to the circle. @param {string} typed @param {string} kind */
export function queryIn(typed, kind) {
  const rest = typed.replace(circle, "");
  return kind !== "posts" ? rest : rest === "" && typed !== "" ? "from:following" : typed;
}

export function startFollows() {
  const input = byId("query");
  const drawSwitch = () => void (byId("circle").checked = circle.test(input.value));
  input.addEventListener("input", drawSwitch);
  addEventListener("hashchange", drawSwitch);
  drawSwitch();
  byId("circle").addEventListener("change", () => {
    const rest = input.value.replace(circle, "");
    input.value = byId("circle").checked ? `from:following AND ${rest}` : rest;
    byId("search").requestSubmit();
  });
  document.addEventListener("identity", () => {
    setAll(null);
    load();
  });
  byId("open-profile").addEventListener("click", load);
  byId("follows-section").addEventListener("toggle", drawList);
  repeat(reloadEveryMs, load);
  // Another device's follow is due like any write, in a timeline and on a button.
  repeat(dueMs / 2, async () => void ((isAmongFollowed() || document.querySelector(".follow-key")) && (await load())));
}

/** @param {import("./identity.js").Identity} identity @returns {Promise<{keys: string[], gap?: string}>} */
const read = async (identity) => (identity.key ? call("GET", "/v1/follows", { query: { as: identity.key } }) : { keys: [] });

async function load() {
  const [asked, as] = [changes, chosenName()];
  const list = await read(chosenIdentity()).catch(() => null);
  if (asked !== changes || as !== chosenName()) return;
  clearTimeout(retry);
  if (list) return setAll(new Set(list.keys), list.gap ? ", and some may be lost" : "");
  setAll(followed, followed ? ", as last read" : "(the list cannot be read now)");
  retry = setTimeout(load, dueMs / 2);
}

/** @param {Set<string> | null} keys */
function setAll(keys, note = "") {
  const isSame = keys?.size === followed?.size && [...(keys ?? [])].every(isFollowed);
  if (isSame && note === caveat) return;
  const wasUnknown = !followed;
  [followed, caveat] = [keys, note];
  drawList();
  if (isSame || !keys || wasUnknown) return void document.dispatchEvent(new Event("redraw"));
  document.dispatchEvent(new Event(isAmongFollowed() ? "searchagain" : "redraw"));
}

function drawList() {
  const keys = byId("follows-section").open ? [...(followed ?? [])] : [];
  setText(byId("follows-count"), (followed?.size.toLocaleString("en") ?? "") + caveat);
  byId("follows").replaceChildren(...keys.map((key) => element("li", { class: "row" }, nameLabel(key), followKeyButton(key))));
}

/** @type {(key: string) => HTMLElement} */
export const followKeyButton = (key) =>
  drawFollowButton(button("", unlessDoubled(() => toggle(key)), { class: "plain follow-key" }), key);

/** @param {HTMLButtonElement} follow @param {string} key */
export function drawFollowButton(follow, key) {
  setText(follow, isFollowed(key) ? "Unfollow" : "Follow");
  follow.disabled = !followed;
  follow.title = followed ? whoCanSee : "Your peer has not been able to read whom you follow.";
  return follow;
}

/** The first follow makes a list public, so the member is asked. @param {string} key */
function toggle(key) {
  const [identity, wanted] = [chosenIdentity(), !isFollowed(key)];
  const act = () => setFollowed(identity, key, wanted);
  const about = identity.key ? whoCanSee : `${whoCanSee} Following makes a new identity on this device, which later posts use too.`;
  if (followed.size > 0) act();
  else confirmFirst({ question: `Follow ${fingerprint(key)}?`, about, verb: "Follow", identity }, act);
}

/** @param {import("./identity.js").Identity} identity @param {string} key @param {boolean} wanted */
async function setFollowed(identity, key, wanted) {
  const subject = `${wanted ? "Following" : "No longer following"} ${fingerprint(key)}`;
  const line = addActivity(subject);
  const show = (state) => line.show(state, state === "pending" ? pendingNote : wanted ? "Anybody on the network can see that." : "");
  const earlier = new Set(allPending().map(({ id }) => id));
  line.show("sending", "");
  try {
    const { state } = await (identity.isOwn
      ? signChange(identity.key, key, wanted)
      : call(wanted ? "PUT" : "DELETE", `/v1/follows/${key}`, { query: { as: keyOrName(identity) } }));
    show(state);
    if (state === "pending") line.whilePending(check);
  } catch (error) {
    return line.fail(error, "Nothing has changed.");
  }

  let own; // the ids of its writes
  async function check() {
    await loadPending();
    const author = identity.key ? identity : identityNamed(identity.name); // a first follow makes the key
    const unsaved = allPending().filter((write) => write.key === author.key && mayBeOfFollows(write)).map(({ id }) => id);
    if (!own) nameWrites((own = unsaved.filter((id) => !earlier.has(id))), subject);
    if (unsaved.some((id) => own.length === 0 || own.includes(id))) return "pending";
    // They may have left the outbox by a cancel.
    if ((await read(author)).keys.includes(key) === wanted) show("saved");
    else line.show("cancelled", wanted ? "You do not follow them." : "You still follow them.");
    load();
  }

  if (identity.name !== chosenName()) return;
  changes++;
  if (followed) setAll(new Set([...followed, key].filter((each) => wanted || each !== key)), caveat);
  if (!identity.key) await loadIdentities().catch(() => {}); // the next poll will do
}

/** The peer knows a delete's labels only once it has found the record. @param {import("./outbox.js").Write} write */
const mayBeOfFollows = ({ kind, text, labels }) => labels?.some((label) => /^has:(?:un)?follows$/.test(label)) ?? (kind === "delete" && !text);

/** The peer plans the change, and the page signs its writes. @param {string} as @param {string} key @param {boolean} wanted */
async function signChange(as, key, wanted) {
  const { id } = await call("POST", "/v1/follow-changes", { body: { as, key, followed: wanted } });
  for (;;) {
    const receipt = await call("POST", `/v1/mute-list-changes/${id}`);
    if (!receipt.writes) return receipt;
    for (const { key: _, ...write } of receipt.writes) await writeWithKey(as, write, id);
  }
}

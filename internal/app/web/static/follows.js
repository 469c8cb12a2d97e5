// Follows people as the chosen identity, and keeps a search to them.
import { addActivity, pendingNote } from "./activity.js";
import { call } from "./api.js";
import { confirmFirst } from "./confirm.js";
import { button, byId, element, repeat, setText, unlessDoubled } from "./dom.js";
import { chosenIdentity, chosenName, keyOrName, loadIdentities } from "./identity.js";
import { fingerprint, nameLabel } from "./names.js";
import { writeWithKey } from "./ownkey.js";

const reloadEveryMs = 60_000;
const whoCanSee = "Anybody on the network can see whom you follow. The list is the same on all of your devices.";
/** The start of a query that is kept to the circle. */
const circle = /^from:following(?:\s+AND(?:\s+|$)|\s*$)/;

/** @type {Set<string>} */
let followed = new Set();
let changes = 0; // counts those made here, which a list that was asked for earlier may lack

/** @type {(key: string) => boolean} */
export const isFollowed = (key) => followed.has(key);

export function startFollows() {
  const input = byId("query");
  const drawSwitch = () => void (byId("circle").checked = circle.test(input.value));
  input.addEventListener("input", drawSwitch);
  addEventListener("hashchange", drawSwitch);
  drawSwitch();
  byId("circle").addEventListener("change", () => {
    const rest = input.value.replace(circle, "");
    input.value = byId("circle").checked ? `from:following ${rest && `AND ${rest}`}` : rest;
    byId("search").requestSubmit();
  });
  document.addEventListener("identity", () => {
    setAll(new Set());
    load();
  });
  byId("open-profile").addEventListener("click", load);
  byId("follows-section").addEventListener("toggle", drawList);
  repeat(reloadEveryMs, load);
}

async function load() {
  const [asked, as] = [changes, chosenName()];
  const list = await call("GET", "/v1/follows", { query: { as } }).catch(() => null); // the last one will do
  if (list && asked === changes && as === chosenName()) setAll(new Set(list.keys));
}

/** @param {Set<string>} keys */
function setAll(keys) {
  if (keys.size === followed.size && [...keys].every(isFollowed)) return;
  followed = keys;
  drawList();
  document.dispatchEvent(new Event(/from:following\b/i.test(byId("query").value) ? "searchagain" : "redraw"));
}

function drawList() {
  const keys = byId("follows-section").open ? [...followed] : [];
  setText(byId("follows-count"), followed.size.toLocaleString("en"));
  byId("follows").replaceChildren(...keys.map((key) => element("li", { class: "row" }, nameLabel(key), followKeyButton(key))));
}

/** @type {(key: string) => HTMLElement} */
export const followKeyButton = (key) =>
  button(labelFor(key), unlessDoubled(() => toggle(key)), { class: "plain follow-key", title: whoCanSee });

/** @type {(key: string) => string} */
export const labelFor = (key) => (isFollowed(key) ? "Unfollow" : "Follow");

/** The first follow makes a list public, so the member is asked. @param {string} key */
function toggle(key) {
  const [identity, wanted] = [chosenIdentity(), !isFollowed(key)];
  const act = () => setFollowed(identity, key, wanted);
  if (followed.size > 0) act();
  else confirmFirst({ question: `Follow ${fingerprint(key)}?`, about: whoCanSee, verb: "Follow", identity }, act);
}

/** @param {import("./identity.js").Identity} identity @param {string} key @param {boolean} wanted */
async function setFollowed(identity, key, wanted) {
  const line = addActivity(`${wanted ? "Following" : "No longer following"} ${fingerprint(key)}`);
  line.show("sending", "");
  try {
    const { state } = await (identity.isOwn
      ? signChange(identity.key, key, wanted)
      : call(wanted ? "PUT" : "DELETE", `/v1/follows/${key}`, { query: { as: keyOrName(identity) } }));
    line.show(state, state === "pending" ? pendingNote : wanted ? "Anybody on the network can see that." : "");
  } catch (error) {
    return line.fail(error, "Nothing has changed.");
  }
  if (identity.name !== chosenName()) return;
  changes++;
  setAll(new Set([...followed, key].filter((each) => wanted || each !== key)));
  if (!identity.key) await loadIdentities().catch(() => {}); // the next poll will do
}

/** The peer plans the change, and the page signs its writes. @param {string} as @param {string} key @param {boolean} wanted */
async function signChange(as, key, wanted) {
  const { id } = await call("POST", "/v1/follow-changes", { body: { as, key, followed: wanted } });
  for (;;) {
    const receipt = await call("POST", `/v1/mute-list-changes/${id}`);
    if (!receipt.writes) return receipt;
    for (const { key: _, ...write } of receipt.writes) await writeWithKey(as, write, id);
  }
}

// Publishes the chosen identity's mutes as a list, and follows the lists of others.
import { addActivity, pendingNote } from "./activity.js";
import { call } from "./api.js";
import { confirmFirst } from "./confirm.js";
import { button, byId, count, element, unlessDoubled } from "./dom.js";
import { chosenIdentity, chosenName, keyOrName, loadIdentities } from "./identity.js";
import { drawMutes, followedLists, loadMuted, ownMutes } from "./mute.js";
import { fingerprint, nameLabel } from "./names.js";

/** For a slower rate the member is told when to try again. */
const longestWaitS = 3600;

export function startMuteLists() {
  byId("publish-mutes").addEventListener("click", () => askToPublish(chosenIdentity(), ownMutes()));
  byId("withdraw-mutes").addEventListener("click", () => askToWithdraw(chosenIdentity()));
}

/** @param {import("./identity.js").Identity} identity */
function askToWithdraw(identity) {
  const about = "Those who follow it will see these people again. Your own mutes stay.";
  confirmFirst({ question: "Withdraw your public list?", about, verb: "Withdraw", identity }, () => changeList(identity, null));
}

/** @param {import("./identity.js").Identity} identity @param {string[]} keys */
function askToPublish(identity, keys, question = "Publish whom you have muted?") {
  const about = `Anyone can then read these ${count(keys.length, "key")}. Later mutes stay private until you publish again.`;
  confirmFirst({ question, about, verb: "Publish", identity }, () => changeList(identity, keys));
}

/** Fills the part of the profile dialog that is about mutes. */
export async function listMutes() {
  await Promise.allSettled([loadMuted(), loadIdentities()]); // those that were known before will do
  const { key, isOwn } = chosenIdentity();
  drawMutes(byId("muted"));
  byId("followed-mutes").replaceChildren(...followedLists().map((list) =>
    element("li", { class: "row" },
      nameLabel(list.key),
      element("span", { class: "detail" }, `hides ${count(list.keys.length, "key")}`),
      button("Unfollow", unlessDoubled(() => follow(list.key, "DELETE")), { class: "plain" }))));
  byId("publish-mutes").hidden = isOwn || ownMutes().length === 0; // the peer cannot sign for a key file
  byId("withdraw-mutes").hidden = byId("published-note").hidden = isOwn || !key;
  byId("muted-section").hidden = byId("withdraw-mutes").hidden && ownMutes().length + followedLists().length === 0;
}

/** @param {string} publisher @returns {HTMLElement} */
export const followButton = (publisher) =>
  button("Follow this list", unlessDoubled(() => follow(publisher, "PUT")), { class: "plain follow" });

/** @param {string} publisher @param {"PUT" | "DELETE"} method */
async function follow(publisher, method) {
  const line = addActivity(`The list of ${fingerprint(publisher)}`);
  try {
    const { keys } = await call(method, `/v1/followed-mutes/${publisher}`, { query: { as: chosenName() } });
    line.show("saved", method === "PUT" ? `You follow it, and it hides ${count(keys.length, "key")}.` : "You no longer follow it.");
  } catch (error) {
    line.fail(error, "Nothing has changed.");
  }
  await listMutes();
}

/**
 * Publishes no key but those that the member has agreed to. With null it withdraws the list.
 * @param {import("./identity.js").Identity} identity @param {string[] | null} agreed
 */
async function changeList(identity, agreed) {
  const line = addActivity("Your public list of mutes");
  line.show("pending", "Sending…");
  try {
    const body = { as: keyOrName(identity), public: agreed !== null };
    const { id, muted = [] } = await call("POST", "/v1/mute-list-changes", { body });
    if (muted.some((key) => !agreed.includes(key))) {
      await listMutes();
      line.dismiss();
      return askToPublish(identity, muted, "You have muted more meanwhile. Publish those too?");
    }
    const { state, listed } = await carryOut(id, line);
    const outcome = listed > 0 ? `It has ${count(listed, "key")}.` : "You have none now.";
    line.show(state, state === "pending" ? `${outcome} ${pendingNote}` : outcome);
  } catch (error) {
    line.fail(error, "It is not as you asked yet.");
  }
}

/**
 * A long list takes several periods of the rate.
 * @param {string} id @param {ReturnType<typeof addActivity>} line @returns {Promise<{state: string, listed: number}>}
 */
async function carryOut(id, line) {
  for (;;) {
    try {
      return await call("POST", `/v1/mute-list-changes/${id}`);
    } catch (error) {
      if (error.code !== "rate_limited" || !(error.retryAfter <= longestWaitS)) throw error;
      line.show("pending", "Waiting for this identity’s rate. Keep this page open.");
      await new Promise((resolve) => setTimeout(resolve, error.retryAfter * 1000));
    }
  }
}

// Takes back what an identity has published, and takes the identity off this peer.
import { addActivity, pendingNote } from "./activity.js";
import { asHarmless, call } from "./api.js";
import { confirmFirst } from "./confirm.js";
import { noteDeleted } from "./deleted.js";
import { button, byId, count, element, sleep } from "./dom.js";
import { labelOf, listOwnKey, loadIdentities, unchoose } from "./identity.js";
import { forgetKey, prepareWithKey } from "./ownkey.js";
import { loadPending, pendingWrites, postOf } from "./outbox.js";
import { sendDelete } from "./writes.js";

export function clearLeaving({ key }) {
  byId("leaving").hidden = !key;
  byId("leaving-steps").replaceChildren();
}

/** Lists the steps in the order in which to take them, unless signal says that another identity is shown by then. */
export async function drawLeaving(identity, removeProfile, signal) {
  const { name, key, isOwn } = identity;
  const { imports } = await call("GET", "/v1/imports").catch(() => ({ imports: [] })); // deleting all posts covers those too
  if (signal.aborted || !key) return;
  const forGood = "They are deleted for everyone, and importing them again does not bring them back.";
  const steps = [
    ...imports.filter((one) => !isOwn && one.key === key).map((one) => ({
      label: `the import “${one.name}” (${count(one.posts, "post")})`, verb: "Delete", about: forGood, act: (line) => purge(line, { import: one.name, as: key }),
    })),
    { label: "all your posts", verb: "Delete", about: `${forGood} Your follows go too.`, act: (line) => (isOwn ? deleteEach(line, identity) : purge(line, { all: true, as: key })) },
    { label: "your profile", verb: "Remove", about: "Nobody will find you by name. Your posts stay.", act: (line) => removeProfile(line, identity) },
    isOwn ? {
      label: "the key from this tab",
      verb: "Remove",
      about: "Its file, posts and profile stay.",
      act: (line) => removeOwnKey(line, key),
    } : {
      label: `the identity “${name}” from this device`,
      verb: "Remove",
      about: "Its posts and profile stay. Unless you have its secret elsewhere, nobody can ever delete or change them.",
      act: (line) => removeIdentity(line, identity),
    },
  ];
  byId("leaving-steps").replaceChildren(...steps.map((step) => element("li", {}, button(`${step.verb} ${step.label}`, () =>
    confirmFirst({ ...step, identity, question: `${step.verb} ${step.label}?` }, () => take(step, identity))))));
}

async function take({ label, verb, act }, identity) {
  byId("profile-dialog").close();
  const line = addActivity(`${verb} ${label}, as ${labelOf(identity)}`);
  line.show("pending", "");
  try {
    await act(line);
  } catch (error) {
    line.fail(error, "Not finished.");
  }
}

const goneNote = (deleted) => (deleted > 0 ? `${count(deleted, "post")}, gone from every search within 10 s.` : "No post was left to delete.");

const questionNote = "Your peer was offline, so the posts are still public. Confirm or cancel this under “pending”.";

async function purge(line, body) {
  let receipt = await call("POST", "/v1/purges", { body });
  let deleted = receipt.deleted; // the peer counts afresh after a restart
  const end = (outcome, text) => {
    line.show(outcome, text + (receipt.spared ? ` Still public: ${count(receipt.spared, "post")} that another import has too.` : ""));
    document.dispatchEvent(new Event("searchagain"));
  };
  await line.whilePending(async () => {
    if (receipt.state === "pending") {
      await loadPending();
      const isRunning = (write) => write.waiting !== "leaving" && write.waiting !== "confirmation";
      const going = pendingWrites("purge").find((write) => write.key === body.as && write.import === body.import && isRunning(write));
      try {
        // With the peer's own until, a repeat only reports how it ended.
        if (!going) receipt = await call("POST", "/v1/purges", { body: { ...body, until: receipt.until } });
      } catch (error) {
        if (error.code === "conflict") return end("cancelled", `It stopped before its end, with at least ${count(deleted, "post")} deleted.`);
        if (error.code === "not_found") return end("ended", `The identity has been removed, with at least ${count(deleted, "post")} deleted.`);
        throw error;
      }
      deleted = Math.max(deleted, (going ?? receipt).deleted ?? 0);
    }
    if (receipt.state === "saved") return end("deleted", goneNote(deleted));
    const asks = pendingWrites("purge").some(({ id, held }) => id === receipt.question && held);
    line.show("pending", `${deleted} deleted so far. ${asks ? questionNote : pendingNote}`);
    return "pending";
  });
}

// The least time that a purge takes, in which pending deletes can get on.
const purgeSettles = 10_000;

async function deleteEach(line, identity) {
  const states = new Map(); // by id
  let plan = { posts: [] };
  const counted = (state) => plan.posts.filter((id) => states.get(id) === state).length;
  const showProgress = () => line.show("pending", `${counted("saved")} deleted so far. Keep this tab open: only it can sign the deletes.`);
  async function deleteAll() {
    for (const id of [...plan.posts, ...plan.lists]) {
      if (states.get(id) === "saved") continue;
      showProgress();
      try {
        states.set(id, (await sendDelete(identity, id)).state);
        noteDeleted(id, states.get(id));
      } catch (error) {
        if (error.code !== "not_found") throw error;
        states.set(id, "saved"); // the purge has taken it meanwhile
      }
    }
    showProgress();
  }
  showProgress();
  // Only what is listed before the purge is surely older than it, even if its date is a little ahead. The network takes the rest.
  plan = await call("POST", "/v1/purges/plan", { body: { key: identity.key } }).catch(asHarmless);
  const submit = await prepareWithKey(identity.key, { purge: { all: true } });
  let begun = await submit();
  await Promise.all([deleteAll(), sleep(purgeSettles)]);
  await loadPending();
  // A delete that has not met its post is not waited for: the purge stops that.
  const unsaved = pendingWrites("delete").filter(({ text, labels }) => text || labels).map(postOf);
  for (const id of states.keys()) if (!unsaved.includes(id)) states.set(id, "saved"); // it has left the outbox
  await deleteAll();
  if ([...states.values()].includes("pending")) return line.show("ended", `${counted("saved")} deleted, and some are pending. ${pendingNote}`);
  await line.whilePending(async () => {
    if (begun.state === "pending") begun = await submit();
    if (begun.state === "pending") return "pending";
    line.show("deleted", plan.whole ? goneNote(counted("saved")) : "Your posts are gone from every search within 10 s.");
  });
}

function removeOwnKey(line, key) {
  forgetKey(key);
  listOwnKey(key, false);
  unchoose(key);
  line.show("deleted", "This tab can no longer sign with it.");
}

async function removeIdentity(line, { name, key }) {
  await call("DELETE", `/v1/identities/${encodeURIComponent(name)}:${key}`);
  line.show("deleted", "Its secret is erased from this peer.");
  unchoose(name);
  await loadIdentities().catch(() => {}); // the next poll will do
}

// Takes back what an identity has published, and takes the identity off this peer.
import { addActivity, pendingNote } from "./activity.js";
import { call, explain } from "./api.js";
import { confirmFirst } from "./confirm.js";
import { button, byId, count, element } from "./dom.js";
import { choose, isOwnKey, keyOf, listOwnKey, loadIdentities } from "./identity.js";
import { forgetKey, writeWithKey } from "./ownkey.js";
import { loadPending, pendingWrites } from "./pending.js";
import { trackProfile } from "./profile.js";
import { noteDeleted } from "./results.js";
import { postsOfOwnKey, sendDelete, sendProfile } from "./writes.js";

/** Lists the steps in the order in which to take them. */
export async function drawLeaving(as) {
  const { imports } = await call("GET", "/v1/imports").catch(() => ({ imports: [] })); // deleting all posts covers those too
  const forGood = "They are deleted for everyone, and importing them again does not bring them back.";
  const steps = [
    ...imports.filter((one) => one.as === as).map(({ name, posts }) => ({
      label: `the import “${name}” (${count(posts, "post")})`, verb: "Delete", about: forGood, act: (line) => purge(line, { import: name, as }),
    })),
    { label: "all your posts", verb: "Delete", about: forGood, act: (line) => (isOwnKey(as) ? deleteEach(line, as) : purge(line, { all: true, as })) },
    { label: "your profile", verb: "Remove", about: "Nobody will find you by name. Your posts stay.", act: (line) => removeProfile(line, as) },
    isOwnKey(as) ? {
      label: "the key from this tab",
      verb: "Remove",
      about: "Its file, posts and profile stay.",
      act: (line) => removeOwnKey(line, as),
    } : {
      label: `the identity “${as}” from this device`,
      verb: "Remove",
      about: "Its posts and profile stay. Unless you have its secret elsewhere, nobody can ever delete or change them.",
      act: (line) => removeIdentity(line, as),
    },
  ];
  byId("leaving").hidden = !keyOf(as);
  byId("leaving-steps").replaceChildren(...steps.map((step) => element("li", {},
    button(`${step.verb} ${step.label}`, () => confirmFirst({ ...step, question: `${step.verb} ${step.label}?` }, () => take(step))))));
}

async function take({ label, verb, act }) {
  byId("profile-dialog").close();
  const line = addActivity(`${verb} ${label}`);
  line.show("pending", "");
  try {
    await act(line);
  } catch (error) {
    line.show("failed", explain(error));
  }
}

const goneNote = (deleted) => `${count(deleted, "post")}, gone from every search within 10 s.`;

async function purge(line, body) {
  const { state, deleted, spared } = await call("POST", "/v1/purges", { body });
  const sparedNote = spared ? ` Still public: ${count(spared, "post")} that another import has too.` : "";
  const end = (outcome, text) => {
    line.show(outcome, text + sparedNote);
    document.dispatchEvent(new Event("searchagain"));
  };
  if (state === "saved") return end("deleted", goneNote(deleted));
  // Repeating the request would start it again after a cancel.
  await line.whilePending(async () => {
    await loadPending();
    const going = pendingWrites("purge").find((write) => write.as === body.as && write.import === body.import);
    if (!going) return end("ended", "Nothing of it is pending now.");
    line.show("pending", `${going.deleted ?? 0} deleted so far. ${pendingNote}`);
    return "pending";
  });
}

// How long the latest posts of other devices take to show, after the purge that stops their pending ones.
const purgeSettles = 10_000;

async function deleteEach(line, key) {
  const states = new Map();
  const counted = (state) => [...states.values()].filter((one) => one === state).length;
  const showProgress = () => line.show("pending", `${counted("saved")} deleted so far. Keep this tab open: only it can sign the deletes.`);
  async function deleteListed() {
    for (const id of await postsOfOwnKey(key)) {
      if (states.get(id) === "saved") continue;
      showProgress();
      states.set(id, (await sendDelete(key, id)).state);
      noteDeleted(id);
    }
    showProgress();
  }
  await writeWithKey(key, { purge: { all: true } });
  await Promise.all([deleteListed(), new Promise((resolve) => setTimeout(resolve, purgeSettles))]);
  await deleteListed();
  const [deleted, pending] = [counted("saved"), counted("pending")];
  if (pending > 0) line.show("ended", `${deleted} deleted, and ${pending} pending. ${pendingNote}`);
  else line.show("deleted", goneNote(deleted));
}

function removeOwnKey(line, key) {
  forgetKey(key);
  listOwnKey(key, false);
  choose("default");
  line.show("deleted", "This tab can no longer sign with it.");
}

async function removeProfile(line, as) {
  trackProfile(line, await sendProfile(as, { remove: true }), { isRemoval: true });
}

async function removeIdentity(line, as) {
  await call("DELETE", `/v1/identities/${encodeURIComponent(as)}`);
  line.show("deleted", "Its secret is erased from this peer.");
  choose("default");
  await loadIdentities().catch(() => {}); // the next poll will do
}

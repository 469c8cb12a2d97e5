// Takes back what an identity has published, and takes the identity off this peer.
import { addActivity, pendingNote } from "./activity.js";
import { call, explain } from "./api.js";
import { confirmFirst } from "./confirm.js";
import { button, byId, count, element } from "./dom.js";
import { choose, keyOf, loadIdentities } from "./identity.js";
import { loadPending, pendingWrites } from "./pending.js";
import { trackProfile } from "./profile.js";

/** Lists the steps in the order in which to take them. */
export async function drawLeaving(as) {
  const { imports } = await call("GET", "/v1/imports").catch(() => ({ imports: [] })); // deleting all posts covers those too
  const forGood = "They are deleted for everyone, and importing them again does not bring them back.";
  const steps = [
    ...imports.filter((one) => one.as === as).map(({ name, posts }) => ({
      label: `the import “${name}” (${count(posts, "post")})`, verb: "Delete", about: forGood, act: (line) => purge(line, { import: name, as }),
    })),
    { label: "all your posts", verb: "Delete", about: forGood, act: (line) => purge(line, { all: true, as }) },
    { label: "your profile", verb: "Remove", about: "Nobody will find you by name. Your posts stay.", act: (line) => removeProfile(line, as) },
    {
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

async function purge(line, body) {
  const { state, deleted } = await call("POST", "/v1/purges", { body });
  const end = (outcome, text) => {
    line.show(outcome, text);
    document.dispatchEvent(new Event("searchagain"));
  };
  if (state === "saved") return end("deleted", `${count(deleted, "post")}, gone from every search within 10 s.`);
  // Repeating the request would start it again after a cancel.
  await line.whilePending(async () => {
    await loadPending();
    const going = pendingWrites("purge").find((write) => write.as === body.as && write.import === body.import);
    if (!going) return end("ended", "Nothing of it is pending now.");
    line.show("pending", `${going.deleted ?? 0} deleted so far. ${pendingNote}`);
    return "pending";
  });
}

async function removeProfile(line, as) {
  trackProfile(line, await call("DELETE", "/v1/profile", { query: { as } }), { isRemoval: true });
}

async function removeIdentity(line, as) {
  await call("DELETE", `/v1/identities/${encodeURIComponent(as)}`);
  line.show("deleted", "Its secret is erased from this peer.");
  choose("default");
  await loadIdentities().catch(() => {}); // the next poll will do
}

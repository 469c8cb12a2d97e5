// Lists the writes that the peer has taken on and not yet saved, whoever made them, and cancels them.
import { addActivity, pendingNote, whileCancelling } from "./activity.js";
import { call, explain, isRefusal, whyFailed } from "./api.js";
import { draftButton } from "./compose.js";
import { noteCancelledDelete } from "./deleted.js";
import { arrange, button, byId, count, element, isolated, setText, showError, unlessDoubled } from "./dom.js";
import { keep, kept } from "./kept.js";
import { fingerprint } from "./names.js";
import { allPending, guardsRemoval, listChangeOf, loadPending, pendingWrites, postOf } from "./outbox.js";
import { editButton } from "./profile.js";

const kinds = { post: "Post", edit: "Edit", delete: "Delete", profile: "Profile", purge: "Deletes" };
const waits = {
  network: "waits for the network",
  rate: "waits for its turn under the posting rate",
  post: "waits for the post to arrive from another device",
  leaving: "is done, and keeps the identity from writing until that is removed",
};
const holds = {
  copy: "is held, since it is from before a restore or a restart and may have been cancelled since",
  purge: "is held, since all posts were deleted and this one may be from before that",
  flag: "waits until the network can tell whether all posts were deleted, or the profile changed, meanwhile",
  offline: "is held, since it did not reach the network; confirming it also deletes the posts that were made since",
  clock: "is held, since this device’s clock was wrong when it dated it",
  lost: "is held, since the network has lost it, perhaps along with a delete of it",
  version: "is held, since the post may be a later edit of one that you deleted",
  profile: "is held, since another device has changed the same field, or removed the profile",
};
const editHolds = { version: "is held, since another device may have edited the post later, or imported it in the place of another" };
const confirmations = { post: "Publish", edit: "Save", delete: "Delete", profile: "Save", purge: "Delete" };
const moment = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

let rows = new Map(); // by what they say
const deciding = new Set(); // ids

export function startPending() {
  document.addEventListener("outbox", draw);
  for (const write of kept("taken-back") ?? []) lineFor(write).show("cancelled", "You have taken it back.");
  byId("open-pending").addEventListener("click", () => {
    setText(byId("pending-error"), "");
    byId("pending-dialog").showModal();
    draw();
  });
  draw();
}

function draw() {
  const writes = allPending();
  byId("open-pending").hidden = writes.length === 0;
  setText(byId("open-pending"), `${writes.length} pending`);
  if (!byId("pending-dialog").open) return;
  byId("none-pending").hidden = writes.length > 0;
  const sayings = writes.map((write) => [write.id, write.kind, write.waiting, write.held, write.cancellable, describe(write)].join());
  rows = new Map(writes.map((write, i) => [sayings[i], rows.get(sayings[i]) ?? row(write)]));
  arrange(byId("pending"), [...rows.values()], byId("close-pending"));
}

function row(write) {
  const { kind, as, key, since, waiting, held } = write;
  return element("li", { tabindex: -1 },
    element("span", { class: "about" },
      element("span", { class: "text", dir: "auto" }, ...isolated(describe(write) ?? "")),
      element("span", { class: "detail" }, `${listChangeOf(write) ? "List" : kinds[kind]} by ${as || fingerprint(key)}, ${moment.format(new Date(since))}; ${(kind === "edit" && editHolds[held]) || (holds[held] ?? waits[waiting])}`)),
    ...(held ? [button(confirmations[kind], unlessDoubled(() => confirm(write)))] : []),
    write.cancellable ? button("Cancel", unlessDoubled(() => whileCancelling(cancel(write)))) : element("span", { class: "detail" }, "Already sent"));
}

async function confirm({ id }) {
  if (deciding.has(id)) return;
  deciding.add(id);
  setText(byId("pending-error"), "");
  await call("POST", `/v1/pending/${id}/confirm`)
    .catch((error) => showError(byId("pending-error"), whyFailed(error, "Not confirmed.")));
  await loadPending().catch(() => {}); // the next poll will do
  deciding.delete(id);
}

const isRemoval = ({ profile, sets }) => !profile.username && sets?.includes("username");

function describe({ id, kind, text, labels, profile, sets, import: name }) {
  if (kind === "purge") return name ? `The posts of the import “${name}”` : "All posts";
  if (profile && isRemoval({ profile, sets })) return "No profile";
  if (profile) return [profile.username && `@${profile.username}`, profile.display_name, profile.bio].filter(Boolean).join(" · ");
  return text || listChangeOf({ id, labels }) || id;
}

async function cancel(write) {
  if (deciding.has(write.id)) return;
  deciding.add(write.id);
  setText(byId("pending-error"), "");
  try {
    const { state } = await call("DELETE", `/v1/pending/${write.id}`);
    document.dispatchEvent(new CustomEvent("cancelled", { detail: write }));
    if (write.kind === "delete") noteCancelledDelete(write.id);
    tellOfCancel(write, state);
  } catch (error) {
    // What is no longer pending may have been cancelled by an earlier try.
    showError(byId("pending-error"), error.code === "not_found" ? explain(error) : whyFailed(error, "Not cancelled."));
    if (!isRefusal(error)) lineFor(write).show("unconfirmed", "It may have been cancelled.");
  }
  await loadPending().catch(() => {}); // the next poll will do
  deciding.delete(write.id);
}

/** A line in the tray that keeps the write's words within reach, through a reload too. */
function lineFor(write) {
  const others = () => (kept("taken-back") ?? []).filter(({ id }) => id !== write.id);
  const line = addActivity(describe(write), () => keep("taken-back", others()));
  const identity = { name: write.as || write.key, key: write.key, isOwn: !write.as };
  let action = null;
  if (write.kind === "post" && !listChangeOf(write)) action = draftButton("Edit again", line, identity, write);
  // The other fields are the version's before, which may have changed since.
  const named = (write.sets ?? []).map((field) => [field, write.profile[field] ?? ""]);
  if (named.length > 0 && !isRemoval(write)) action = editButton(line, identity, Object.fromEntries(named));
  const show = (state, text) => {
    if (action && state === "cancelled") keep("taken-back", [...others(), write]);
    line.show(state, text, action);
  };
  return { ...line, show };
}

const cancelNotes = {
  post: "It is taken back. If it had partly gone out, it is gone from every search within 10 s.",
  edit: "The post stays as it was.",
  delete: "The post stays.",
  profile: "This change will not be made.",
  guard: "Those whom you took off stay off the list. But an import, or an earlier change that another device has yet to send, can put them back.",
  purge: "It has stopped. The posts that it had reached stay deleted.",
};

function tellOfCancel(write, state) {
  const line = lineFor(write);
  if (state === "recalled") return line.show("cancelled", "This peer has stopped waiting. If the post ever comes, the network still deletes it.");
  if (state !== "pending" && guardsRemoval(write)) return line.show("cancelled", cancelNotes.guard);
  if (state !== "pending") return line.show("cancelled", cancelNotes[listChangeOf(write) ? "profile" : write.kind]);
  line.show("pending", `It had partly gone out, so others may read it until its delete is saved. ${pendingNote}`);
  line.whilePending(async () => {
    await loadPending();
    if (pendingWrites("delete").some(({ id }) => id === postOf(write))) return "pending";
    line.show("cancelled", "It had partly gone out, and is gone from every search within 10 s.");
  });
}

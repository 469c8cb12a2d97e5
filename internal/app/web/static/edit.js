// Corrects a post.
import { addActivity, pendingNote } from "./activity.js";
import { call, whyFailed } from "./api.js";
import { button, byId, element, setText, showError } from "./dom.js";
import { labelOf } from "./identity.js";
import { keep, kept } from "./kept.js";
import { loadPending, pendingWrites } from "./outbox.js";
import { sendEdit } from "./writes.js";

/** @typedef {import("./labels.js").Post & {edited?: string}} Post */
/** @typedef {import("./identity.js").Identity} Identity */

const maxChars = 500;
const savedNote = "Within 10 s only its new words find it.";

const searchAgain = () => document.dispatchEvent(new Event("searchagain"));

/** This tab's last edit of each post, and the version that showed then. @type {Map<string, {text: string, over?: string}>} */
const sentEdits = new Map();

/** A result can lack an edit that is pending, or that has just been saved. A held one may never be made. @param {Post} post */
async function latestTextOf({ id, text, edited }) {
  await loadPending().catch(() => {}); // the last list will do
  const sent = sentEdits.get(id);
  const pending = pendingWrites("edit").findLast((write) => write.post === id && !write.held);
  return pending?.text ?? (sent && sent.over === edited ? sent.text : text);
}

/** What has been typed stays with its post until it is sent or discarded. @param {Post} post @param {Identity} identity */
export async function editPost(post, identity) {
  const base = await latestTextOf(post);
  if (document.querySelector("#edit-dialog[open]")) return; // a second click has come meanwhile
  const draftName = `edit-${post.id}`;
  const draft = kept(draftName);
  // Saving a draft of an earlier text would undo what has been corrected since.
  const offer = draft && draft.base !== base && element("p", { id: "edit-draft", class: "text quiet" },
    "The post has changed since you typed this: ", element("bdi", {}, draft.text), " ", button("Use that instead", useDraft));
  const text = element("textarea", { id: "edit-text", dir: "auto", rows: 5, "aria-label": "Text", autofocus: "" });
  const [length, error] = [element("span"), element("p", { id: "edit-error", class: "bad", role: "alert" })];
  const save = element("button", { id: "save-edit", class: "primary", "aria-keyshortcuts": "Control+Enter" }, "Save");
  const discard = () => {
    keep(draftName, null);
    dialog.close();
  };
  const dialog = element("dialog", { id: "edit-dialog", "aria-label": "Edit post", onclose: () => dialog.remove() },
    element("form", { onsubmit: submit },
      element("h2", {}, "Edit post"),
      element("p", { class: "text quiet" }, `As ${labelOf(identity)}. It keeps its date and its replies, and shows as edited.`),
      text, offer, error,
      element("div", { class: "row" }, length, button("Discard", discard, { class: "push" }), save)));

  function useDraft() {
    offer.remove();
    text.value = draft.text;
    text.focus();
    noteTyped();
  }

  function noteTyped() {
    keep(draftName, { base, text: text.value });
    draw();
  }

  function draw() {
    const typed = [...text.value].length;
    setText(length, `${typed} / ${maxChars}`);
    length.className = typed > maxChars ? "bad" : "quiet";
    save.disabled = text.readOnly || typed > maxChars || !text.value.trim();
  }

  /** @param {SubmitEvent} event */
  async function submit(event) {
    event.preventDefault();
    text.readOnly = true;
    text.focus(); // the button is about to be disabled
    draw();
    try {
      const { state } = await sendEdit(identity, post.id, text.value);
      discard();
      track(post, text.value, state);
    } catch (failure) {
      if (dialog.open) showError(error, whyFailed(failure, "Not edited."));
      else addActivity(text.value).fail(failure, "Not edited.");
    }
    text.readOnly = false;
    draw();
  }

  text.value = draft && !offer ? draft.text : base;
  text.addEventListener("input", noteTyped);
  text.addEventListener("keydown", (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && save.click());
  draw();
  byId("compose-dialog").after(dialog);
  dialog.showModal();
}

/** An edit has no receipt. It is saved if it has left the outbox and the post has its text. */
function track({ id, edited: over }, text, state) {
  const line = addActivity(text);
  sentEdits.set(id, { text, over }); // if it is pending, it may be saved at any moment
  line.show(state, state === "pending" ? pendingNote : savedNote);
  if (state !== "pending") return searchAgain();
  const forget = () => sentEdits.get(id)?.text === text && sentEdits.delete(id);
  const isOurs = (write) => write.post === id && write.text === text;
  const ending = new AbortController();
  document.addEventListener("cancelled", ({ detail }) => {
    if (!isOurs(detail)) return;
    forget();
    line.dismiss();
  }, { signal: ending.signal });
  line.whilePending(async () => {
    await loadPending();
    if (pendingWrites("edit").some(isOurs)) return "pending";
    const { results: [post], partial } = await call("GET", `/v1/posts/${id}/content`);
    if (partial) return "pending";
    if (post?.text === text) line.show("saved", savedNote);
    else {
      forget();
      line.show("ended", post ? "It was cancelled, or a later edit took its place." : "The post has been deleted.");
    }
    searchAgain();
  }).finally(() => ending.abort());
}

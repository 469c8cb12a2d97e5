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
const mentionsNote = "An edit changes no mention, so this reaches only those whom it named at first. To reach others, post anew.";

/** @param {string} text */
const namesIn = (text) => [...new Set(text.toLowerCase().match(/(?<![\p{L}\p{N}/])@[\p{L}\p{M}\p{N}_]+(?:[.-][\p{L}\p{M}\p{N}_]+)*/gu))].sort().join();

const searchAgain = () => document.dispatchEvent(new Event("searchagain"));

/** This tab's last saved edit of each post, and the version that showed then. @type {Map<string, {text: string, over?: string}>} */
const savedEdits = new Map();

/** The list may be from before another device's edit. @param {Post} shown @returns {Promise<Post>} */
async function newestVersionOf(shown) {
  const { results: [now] } = await call("GET", `/v1/posts/${shown.id}/content`).catch(() => ({ results: [] }));
  return now?.edited && !(Date.parse(now.edited) < Date.parse(shown.edited)) ? now : shown;
}

// A cancelled edit's words are offered at the next Edit.
document.addEventListener("cancelled", ({ detail: { kind, post, text } }) => kind === "edit" && keep(`edit-${post}`, { text }));

/** What has been typed stays with its post until it is sent or discarded. @param {Post} shown @param {Identity} identity */
export async function editPost(shown, identity) {
  await loadPending().catch(() => {}); // first, since an edit leaves the outbox for the network. The last list will do.
  const pending = pendingWrites("edit").findLast((write) => write.post === shown.id && !write.held); // a held one may never be made
  const saved = savedEdits.get(shown.id); // an answer can lack it for a moment
  const baseOf = ({ text, edited }) => pending?.text ?? (saved && saved.over === edited ? saved.text : text);
  let post = shown;
  if (document.querySelector("#edit-dialog[open]")) return; // a second click has come meanwhile
  const draftName = `edit-${post.id}`;
  const offer = element("p", { id: "edit-draft", class: "text quiet", hidden: "" });
  const mentions = element("p", { id: "edit-mentions", class: "text quiet", role: "status" });
  const text = element("textarea", { id: "edit-text", dir: "auto", rows: 5, "aria-label": "Text", autofocus: "" });
  const [length, error] = [element("span"), element("p", { id: "edit-error", class: "bad", role: "alert" })];
  const save = element("button", { id: "save-edit", class: "primary", "aria-keyshortcuts": "Control+Enter" }, "Save");
  const discard = () => {
    keep(draftName, null);
    dialog.close();
  };
  const discardButton = button("Discard", discard, { class: "push" });
  const dialog = element("dialog", { id: "edit-dialog", "aria-label": "Edit post", onclose: () => dialog.remove() },
    element("form", { onsubmit: submit },
      element("h2", {}, "Edit post"),
      element("p", { class: "text quiet" }, `As ${labelOf(identity)}. It keeps its date and its replies, and shows as edited.`),
      text, offer, mentions, error,
      element("div", { class: "row" }, length, discardButton, save)));

  /** Saving what was typed over an earlier text would undo what has been corrected since. So that is only offered. */
  function begin(typed) {
    const isCurrent = typed?.base === baseOf(post);
    text.value = isCurrent ? typed.text : baseOf(post);
    if (typed && !isCurrent && typed.text !== typed.base) {
      offer.replaceChildren("Earlier you typed this: ", element("bdi", {}, typed.text), " ", button("Use that instead", () => use(typed.text)));
      offer.hidden = false;
    }
    draw();
  }

  function use(words) {
    offer.hidden = true;
    text.value = words;
    text.focus();
    noteTyped();
  }

  function noteTyped() {
    keep(draftName, { base: baseOf(post), text: text.value });
    draw();
  }

  function draw() {
    const typed = [...text.value].length;
    setText(length, `${typed} / ${maxChars}`);
    setText(mentions, namesIn(text.value) === namesIn(baseOf(post)) ? "" : mentionsNote);
    length.className = typed > maxChars ? "bad" : "quiet";
    discardButton.disabled = text.readOnly; // what is on its way cannot be taken back
    save.disabled = text.readOnly || typed > maxChars || !text.value.trim();
  }

  /** @param {SubmitEvent} event */
  async function submit(event) {
    event.preventDefault();
    text.readOnly = true;
    text.focus(); // the button is about to be disabled
    draw();
    try {
      const words = text.value;
      await checked;
      if (words === text.value) {
        const { state } = await sendEdit(identity, post.id, words);
        discard();
        track(post, words, state);
      }
    } catch (failure) {
      if (dialog.open) showError(error, whyFailed(failure, "Not edited."));
      else addActivity(text.value).fail(failure, "Not edited.");
    }
    text.readOnly = false;
    draw();
  }

  begin(kept(draftName));
  const checked = newestVersionOf(shown).then((newest) => {
    const typed = { base: baseOf(post), text: text.value };
    post = newest;
    if (baseOf(post) !== typed.base) begin(typed);
  });
  text.addEventListener("input", noteTyped);
  text.addEventListener("keydown", (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && save.click());
  byId("compose-dialog").after(dialog);
  dialog.showModal();
}

/** An edit has no receipt. It is saved if it has left the outbox and the post has its text. */
function track({ id, edited: over }, text, state) {
  const line = addActivity(text);
  if (state !== "pending") savedEdits.set(id, { text, over });
  line.show(state, state === "pending" ? pendingNote : savedNote);
  if (state !== "pending") return searchAgain();
  const isOurs = (write) => write.post === id && write.text === text;
  const ending = new AbortController();
  document.addEventListener("cancelled", ({ detail }) => isOurs(detail) && line.dismiss(), { signal: ending.signal });
  line.whilePending(async () => {
    await loadPending();
    if (pendingWrites("edit").some(isOurs)) return "pending";
    const { results: [post], partial } = await call("GET", `/v1/posts/${id}/content`);
    if (partial) return "pending";
    if (post?.text === text) line.show("saved", savedNote);
    else line.show("ended", post ? "It was cancelled, or a later edit took its place." : "The post has been deleted.");
    searchAgain();
  }).finally(() => ending.abort());
}

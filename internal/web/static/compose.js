// Writes and deletes posts.
import { addActivity } from "./activity.js";
import { call, explain } from "./api.js";
import { button, byId, count, repeat, setText, showError } from "./dom.js";
import { choose, drawChoice, loadIdentities } from "./identity.js";
import { keep, kept } from "./kept.js";
import { noteDeleted } from "./results.js";

const maxChars = 500;
const quorum = 3;
const pendingNote = "Your peer has it and keeps trying, even after a restart.";

const draft = byId("draft");
let sending = false;
let retryAt = 0;

export function startCompose() {
  byId("open-compose").addEventListener("click", openCompose);
  byId("compose").addEventListener("submit", publish);
  byId("post-as").addEventListener("change", ({ target }) => choose(target.value));
  draft.value = kept("draft") ?? "";
  draft.addEventListener("input", () => setDraft(draft.value));
  draft.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) byId("publish").click();
  });
}

function setDraft(text) {
  if (draft.value !== text) draft.value = text;
  keep("draft", text);
  drawControls();
}

function openCompose() {
  drawChoice(byId("post-as"));
  drawControls();
  byId("compose-dialog").showModal();
}

function drawControls() {
  const length = [...draft.value].length;
  const wait = Math.ceil((retryAt - performance.now()) / 1000);
  setText(byId("draft-length"), `${length} / ${maxChars}`);
  byId("draft-length").classList.toggle("bad", length > maxChars);
  setText(byId("retry-wait"), wait > 0 ? `Try again in ${duration(wait)}` : "");
  byId("publish").disabled = sending || length > maxChars || !draft.value.trim();
  draft.readOnly = sending;
  return wait > 0;
}

const duration = (seconds) => (seconds < 120 ? `${seconds} s` : `${Math.ceil(seconds / 60)} min`);

async function publish(event) {
  event.preventDefault();
  const text = draft.value;
  sending = true;
  retryAt = 0;
  setText(byId("compose-error"), "");
  drawControls();
  try {
    const receipt = await call("POST", "/v1/posts", { body: { text, as: byId("post-as").value } });
    await loadIdentities().catch(() => {}); // a first post has just made the key
    setDraft("");
    byId("compose-dialog").close();
    track(text, receipt);
  } catch (error) {
    if (error.retryAfter) retryAt = performance.now() + error.retryAfter * 1000;
    if (!byId("compose-dialog").open) openCompose();
    showError(byId("compose-error"), whyNotPosted(error));
  }
  sending = false;
  repeat(1000, drawControls);
}

function whyNotPosted(error) {
  if (error.code === "rate_limited") return "Refused: you are over this network’s posting rate. Nothing was posted.";
  if (error.code === "unreachable") return "Your peer did not answer, so this may or may not have been posted.";
  return `Not posted. ${explain(error)}`;
}

function track(text, first) {
  const line = addActivity(text);
  const show = ({ state, shards }) => {
    const done = shards.filter(({ acked }) => acked.length >= quorum).length;
    if (state === "saved") line.show(state, `Stored on ${count(shards.length, "shard")}.`);
    if (state === "pending") line.show(state, `${done ? `${done} of ${shards.length} shards so far. ` : ""}${pendingNote}`);
    if (state === "deleted") line.show(state, "");
    if (state === "refused") {
      line.show(state, "Over the posting rate, so it will never appear.", button("Edit again", () => {
        setDraft([draft.value, text].filter(Boolean).join("\n"));
        openCompose();
      }));
    }
    return state;
  };
  if (show(first) === "pending") line.whilePending(async () => show(await call("GET", `/v1/posts/${first.id}`)));
}

/** Asks first. */
export function deletePost(post, as) {
  const dialog = byId("delete-dialog");
  setText(byId("delete-text"), post.text);
  byId("confirm-delete").onclick = async () => {
    dialog.close();
    const line = addActivity(post.text);
    line.show("pending", "Deleting…");
    // Repeating a delete is safe, and is how its state is read.
    const send = async () => {
      const { state } = await call("DELETE", `/v1/posts/${post.id}`, { query: { as } });
      if (state === "pending") line.show(state, `The delete is not saved yet. ${pendingNote}`);
      else line.show("deleted", "It is gone from every search within 10 s.");
      return state;
    };
    try {
      if ((await send()) === "pending") line.whilePending(send);
      noteDeleted(post.id);
    } catch (error) {
      line.show("failed", `Could not delete. ${explain(error)}`);
    }
  };
  dialog.showModal();
}

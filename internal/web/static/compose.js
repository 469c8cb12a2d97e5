// Writes and deletes posts.
import { addActivity, pendingNote } from "./activity.js";
import { call, explain } from "./api.js";
import { confirmFirst } from "./confirm.js";
import { button, byId, count, repeat, setText, showError } from "./dom.js";
import { choose, drawChoice, loadIdentities } from "./identity.js";
import { keep, kept } from "./kept.js";
import { payloadFrom, payloadText } from "./payload.js";
import { loadPending, pendingWrites } from "./pending.js";
import { noteDeleted } from "./results.js";
import { sendDelete, sendPost } from "./writes.js";

const maxChars = 500;

const draft = byId("draft");
const appData = byId("draft-payload");
const tracked = new Map(); // the lines of pending posts and deletes, by the post's id
let sending = false;
let retryAt = 0;

export function startCompose() {
  byId("open-compose").addEventListener("click", openCompose);
  byId("compose").addEventListener("submit", publish);
  byId("post-as").addEventListener("change", ({ target }) => choose(target.value));
  draft.value = kept("draft") ?? "";
  draft.addEventListener("input", () => setDraft(draft.value));
  appData.value = kept("draft-payload") ?? "";
  appData.addEventListener("input", () => setAppData(appData.value));
  draft.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) byId("publish").click();
  });
  document.addEventListener("cancelled", ({ detail: { id } }) => tracked.get(id)?.dismiss());
}

function setDraft(text) {
  if (draft.value !== text) draft.value = text;
  keep("draft", text);
  drawControls();
}

function setAppData(text) {
  if (appData.value !== text) appData.value = text;
  keep("draft-payload", text);
}

/** Keeps the words of a cancelled post within reach. */
export function offerAsDraft({ text, payload }) {
  const line = addActivity(text);
  line.show("cancelled", "It will not appear.", button("Edit again", () => {
    line.dismiss();
    setDraft([draft.value, text].filter(Boolean).join("\n"));
    if (payload) setAppData(payloadText(payload));
    openCompose();
  }));
}

function openCompose() {
  drawChoice(byId("post-as"));
  appData.closest("details").open = appData.value !== "";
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
  byId("post-as").disabled = draft.readOnly = appData.readOnly = sending;
  return wait > 0;
}

const duration = (seconds) => (seconds < 120 ? `${seconds} s` : `${Math.ceil(seconds / 60)} min`);

/** Until a post is answered, every try at it has one request id, so that the peer makes it once. */
function requestFor(text, payload, as) {
  const last = kept("request");
  if (last?.text !== text || last.payload !== payload || last.as !== as) {
    keep("request", { text, payload, as, request_id: crypto.getRandomValues(new Uint32Array(4)).join("-") });
  }
  return kept("request");
}

async function publish(event) {
  event.preventDefault();
  const text = draft.value;
  sending = true;
  retryAt = 0;
  setText(byId("compose-error"), "");
  draft.focus(); // the button is about to be disabled
  drawControls();
  try {
    const receipt = await sendPost(requestFor(text, payloadFrom(appData.value) || undefined, byId("post-as").value));
    setDraft("");
    setAppData("");
    keep("request", null);
    await Promise.allSettled([loadIdentities(), loadPending()]); // a first post has just made the key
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
  if (["unreachable", "unavailable"].includes(error.code)) return `${explain(error)} Try again: it will not be posted twice.`;
  return `Not posted. ${explain(error)}`;
}

function track(text, first) {
  const line = addActivity(text);
  const show = ({ state, shards }) => {
    line.show(state, { saved: `Stored on ${count(shards.length, "shard")}.`, pending: pendingNote }[state] ?? "");
    return state;
  };
  if (show(first) === "pending") follow(first.id, line, async () => show(await call("GET", `/v1/posts/${first.id}`)));
}

async function follow(id, line, check) {
  tracked.set(id, line);
  await line.whilePending(check);
  if (tracked.get(id) === line) tracked.delete(id);
}

/** Asks first. */
export function deletePost(post, as) {
  confirmFirst({ question: "Delete this post for everyone?", about: post.text, verb: "Delete" }, async () => {
    const line = addActivity(post.text);
    const show = (state) => {
      line.show(state, state === "pending" ? `The delete is not saved yet. ${pendingNote}` : "It is gone from every search within 10 s.");
      return state;
    };
    const check = async () => {
      await loadPending();
      if (pendingWrites("delete").some(({ id }) => id === post.id)) return show("pending");
      // It may have left the outbox by a cancel from elsewhere.
      const { results, partial } = await call("GET", `/v1/posts/${post.id}/content`);
      if (partial) return "pending";
      return results.length > 0 ? line.show("cancelled", "The post stays.") : show("deleted");
    };
    line.show("pending", "Deleting…");
    try {
      const { state } = await sendDelete(as, post.id);
      noteDeleted(post.id);
      if (state === "pending") follow(post.id, line, check);
      else show("deleted");
    } catch (error) {
      line.show("failed", `Could not delete. ${explain(error)}`);
    }
  });
}

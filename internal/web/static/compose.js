// Writes and deletes posts.
import { addActivity, pendingNote } from "./activity.js";
import { call, explain, isRefusal, notConfirmed } from "./api.js";
import { confirmFirst } from "./confirm.js";
import { noteCancelledDelete, noteDeleted } from "./deleted.js";
import { button, byId, count, repeat, setText, showError } from "./dom.js";
import { choose, chosenName, drawChoice, loadIdentities, shownIn } from "./identity.js";
import { keep, kept } from "./kept.js";
import { payloadFrom, payloadText } from "./payload.js";
import { loadPending, pendingWrites } from "./outbox.js";
import { sendDelete, sendPost } from "./writes.js";

const maxChars = 500;

const draft = byId("draft");
const appData = byId("draft-payload");
const tracked = new Map(); // the lines of pending posts and deletes, by the post's id
let sending = false;
let retryAt = 0;

export function startCompose() {
  byId("open-compose").addEventListener("click", () => {
    if (!draft.value.trim() && !sending) setReply(null);
    openCompose();
  });
  byId("no-reply").addEventListener("click", () => {
    setReply(null);
    draft.focus();
  });
  byId("compose").addEventListener("submit", publish);
  byId("post-as").addEventListener("change", ({ target }) => {
    keep("draft-as", draft.value.trim() ? target.value : null);
    choose(target.value);
  });
  draft.value = kept("draft") ?? "";
  draft.addEventListener("input", () => {
    keep("draft-as", byId("post-as").value); // only the member gives a draft to another identity
    setDraft(draft.value);
  });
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
  // Whatever is typed next is another post, even if its words are the same.
  if (!text.trim()) for (const name of ["tries", "draft-as"]) keep(name, null);
  setText(byId("compose-error"), "");
  drawControls();
}

/** reply is null, or the draft's labels and what it is about. */
function setReply(reply) {
  keep("draft-reply", reply);
  drawControls();
}

/** Opens the draft as an answer to a post with this text. */
export function replyTo(about, labels) {
  if (!sending) setReply({ about, labels });
  openCompose();
}

function setAppData(text) {
  if (appData.value !== text) appData.value = text;
  keep("draft-payload", text);
}

/** Keeps the words of a post within reach, for the identity of that name. */
export function draftButton(label, line, name, { text, payload, labels }) {
  return button(label, () => {
    if (sending) return openCompose(); // its reply would empty the draft
    line.dismiss();
    setDraft([draft.value, text].filter(Boolean).join("\n"));
    if (payload) setAppData(payloadText(payload));
    if (labels) setReply({ labels });
    keep("draft-as", name);
    openCompose();
  });
}

function openCompose() {
  if (!kept("tries")?.length) setText(byId("compose-error"), ""); // a try that is in doubt still matters
  drawChoice(byId("post-as"), kept("draft-as") ?? chosenName());
  appData.closest("details").open = appData.value !== "";
  drawControls();
  byId("compose-dialog").showModal();
}

function drawControls() {
  const length = [...draft.value].length;
  const wait = Math.ceil((retryAt - performance.now()) / 1000);
  const reply = kept("draft-reply");
  setText(byId("compose-title"), reply?.labels.some((label) => label.startsWith("reply:")) ? "Reply" : "New post");
  setText(byId("replying-to"), reply?.about ? `To: ${reply.about}` : reply?.labels.join(" ") ?? "");
  byId("replying").hidden = !reply;
  setText(byId("draft-length"), `${length} / ${maxChars}${length > maxChars ? `: ${count(length - maxChars, "character")} too many` : ""}`);
  byId("draft-length").classList.toggle("bad", length > maxChars);
  setText(byId("retry-wait"), wait > 0 ? `Try again in ${duration(wait)}` : "");
  byId("publish").disabled = sending || length > maxChars || !draft.value.trim();
  byId("no-reply").disabled = byId("post-as").disabled = draft.readOnly = appData.readOnly = sending;
  return wait > 0;
}

const duration = (seconds) => (seconds < 120 ? `${seconds} s` : `${Math.ceil(seconds / 60)} min`);

/** Every try at a post has one request id, so that the peer makes it once. isInDoubt says that one may have gone through. */
function tryAt(content, name) {
  const isSame = ({ request_id, ...other }) => JSON.stringify(other) === JSON.stringify(content);
  const earlier = kept("tries")?.find((one) => one.name === name && isSame(one.post));
  return earlier ?? { name, post: { ...content, request_id: crypto.getRandomValues(new Uint32Array(4)).join("-") } };
}

function keepTry(attempt) {
  const others = (kept("tries") ?? []).filter(({ post }) => post.request_id !== attempt.post.request_id);
  keep("tries", attempt.isInDoubt ? [...others, attempt] : others);
}

async function publish(event) {
  event.preventDefault();
  const identity = shownIn(byId("post-as"));
  const attempt = tryAt({ text: draft.value, payload: payloadFrom(appData.value) || undefined, labels: kept("draft-reply")?.labels }, identity.name);
  sending = true;
  retryAt = 0;
  setText(byId("compose-error"), "");
  draft.focus(); // the button is about to be disabled
  drawControls();
  keep("draft-as", identity.name);
  keepTry({ ...attempt, isInDoubt: true });
  try {
    await conclude(attempt, await sendPost(identity, attempt.post));
  } catch (error) {
    if (isRefusal(error)) keepTry(attempt);
    if (error.retryAfter) retryAt = performance.now() + error.retryAfter * 1000;
    holdDraft(whyNotPosted(error, attempt));
  }
  sending = false;
  repeat(1000, drawControls);
}

async function conclude(attempt, receipt) {
  if (receipt.state === "deleted") {
    keepTry({ ...attempt, isInDoubt: false });
    return holdDraft("This post was made, and has been deleted or cancelled since. Posting it again makes a new one.");
  }
  setDraft("");
  setAppData("");
  setReply(null);
  await Promise.allSettled([loadIdentities(), loadPending()]); // a first post has just made the key
  byId("compose-dialog").close();
  track(attempt, receipt);
}

function holdDraft(why) {
  if (!byId("compose-dialog").open) openCompose();
  showError(byId("compose-error"), why);
}

function whyNotPosted(error, { isInDoubt }) {
  if (!isRefusal(error)) return `${notConfirmed} ${explain(error)} Try again: it will not be posted twice.`;
  if (isInDoubt) return `This try was refused, but an earlier one may have gone through. ${explain(error)}`;
  if (error.code === "rate_limited") return "Refused: you are over this network’s posting rate. Nothing was posted.";
  return `Not posted. ${explain(error)}`;
}

const heldNote = "Your peer is holding it back. Publish or cancel it under “pending”.";

function track({ name, post, isInDoubt }, first) {
  const line = addActivity(post.text);
  // The receipt may be that of a try from long ago.
  const once = isInDoubt ? ` Your tries made one post, dated ${new Date(first.time).toLocaleString()}.` : "";
  const another = isInDoubt ? draftButton("Post another", line, name, post) : null;
  const show = ({ state, shards, held }) => {
    const note = { saved: `Stored on ${count(shards?.length ?? 0, "shard")}.`, pending: held ? heldNote : pendingNote }[state];
    if (note) line.show(state, note + once, another);
    else line.show("cancelled", "It has been cancelled or deleted.", draftButton("Edit again", line, name, post));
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
export function deletePost(post, identity) {
  confirmFirst({ question: "Delete this post for everyone?", about: post.text, verb: "Delete", identity }, async () => {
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
      if (results.length === 0) return show("deleted");
      line.show("cancelled", "The post stays.");
      noteCancelledDelete(post.id);
    };
    line.show("pending", "Deleting…");
    try {
      const { state } = await sendDelete(identity, post.id);
      noteDeleted(post.id, state);
      if (state === "pending") follow(post.id, line, check);
      else show("deleted");
    } catch (error) {
      line.fail(error, "Could not delete.");
    }
  });
}

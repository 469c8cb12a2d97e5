// Writes and deletes posts.
import { addActivity, pendingNote } from "./activity.js";
import { call, explain, isRefusal, notConfirmed } from "./api.js";
import { confirmFirst } from "./confirm.js";
import { noteCancelledDelete, noteDeleted } from "./deleted.js";
import { button, byId, count, setText, showError } from "./dom.js";
import { choose, chosenIdentity, drawChoice, identityNamed, isSameIdentity, keyOrName, loadIdentities, shownIn } from "./identity.js";
import { keep, kept } from "./kept.js";
import { payloadFrom, payloadText } from "./payload.js";
import { loadPending, pendingWrites } from "./outbox.js";
import { sendDelete, sendPost } from "./writes.js";

const maxChars = 500;

const draft = byId("draft");
const appData = byId("draft-payload");
const tracked = new Map(); // the lines of pending posts and deletes, by the post's id
let sending = false;
let countdown = 0;
let doubtLine = null; // tells of a try from before a reload
let waiting = null; // has the reply, or none, that the member chose while the draft was about something else

const hasText = () => draft.value.trim() !== "";
const isAnyInDoubt = () => kept("tries")?.length > 0;

export function startCompose() {
  byId("open-compose").addEventListener("click", () => begin(null));
  byId("no-reply").addEventListener("click", () => {
    setReply(null);
    draft.focus();
  });
  byId("compose").addEventListener("submit", publish);
  byId("post-as").addEventListener("change", ({ target }) => {
    setAuthor(shownIn(target));
    choose(target.value);
    if (!waiting && !isAnyInDoubt()) setText(byId("compose-error"), "");
    drawControls();
  });
  draft.value = kept("draft") ?? "";
  draft.addEventListener("beforeinput", () => {
    if (draft.selectionEnd - draft.selectionStart === draft.value.length) takeWaitingReply();
  });
  draft.addEventListener("input", () => {
    if (!hasText()) takeWaitingReply();
    setDraft(draft.value);
  });
  document.addEventListener("redraw", pinAuthorsKey);
  pinAuthorsKey();
  appData.value = kept("draft-payload") ?? "";
  appData.addEventListener("input", () => setAppData(appData.value));
  draft.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) byId("publish").click();
  });
  document.addEventListener("cancelled", ({ detail: { id } }) => tracked.get(id)?.dismiss());
  if (!isAnyInDoubt()) return;
  doubtLine = addActivity(kept("tries").at(-1).post.text);
  doubtLine.show("unconfirmed", `${notConfirmed} Post the draft again as it is: it will not be posted twice.`);
}

function setDraft(text) {
  if (draft.value !== text) draft.value = text;
  keep("draft", text);
  // Whatever is typed next is another post, even if its words are the same.
  if (!text.trim()) {
    keep("tries", null);
    doubtLine?.show("unconfirmed", notConfirmed);
    doubtLine = null;
  }
  if (!waiting) setText(byId("compose-error"), "");
  drawControls();
}

/** Once nothing is left of the earlier draft, the new text answers the post that was chosen last. */
function takeWaitingReply() {
  if (waiting) setReply(waiting.reply);
}

/** reply is null, or the draft's labels and what it is about. */
function setReply(reply) {
  waiting = null;
  keep("draft-reply", reply);
  drawControls();
}

function setAppData(text) {
  if (appData.value !== text) appData.value = text;
  keep("draft-payload", text);
}

/** @typedef {import("./identity.js").Identity} Identity */

/** Gives the draft to an identity. App data without a text is a leftover, which no other inherits. @param {Identity} identity */
function setAuthor(identity) {
  const before = kept("draft-author");
  if (!hasText() && before && !isSameIdentity(before, identity)) setAppData("");
  keep("draft-author", identity);
}

/** A draft may be begun before its author has a key. From then on it is that key's, and no namesake's. */
function pinAuthorsKey() {
  const before = kept("draft-author");
  if (before && !before.key) keep("draft-author", identityNamed(before.name));
}

/** @param {string[]} [labels] */
const hasLabels = (labels = []) => labels.join() === (kept("draft-reply")?.labels ?? []).join();

/** There is one draft, and only the member changes whose it is or what it answers. @param {string} label */
function showWaitingDraft(label) {
  holdDraft(`This is your unsent draft from before. Post it or empty it, and then choose “${label}” again.`);
}

/** Opens the draft as an answer to a post with this text. */
export const replyTo = (about, labels) => begin({ about, labels });

/** @param {{about: string, labels: string[]} | null} reply */
function begin(reply) {
  if (hasText() && !sending && !hasLabels(reply?.labels)) {
    holdDraft(`This is your unsent draft from before. Post it first, or replace it with your new ${reply ? "reply" : "post"}.`);
    waiting = { reply };
    return;
  }
  if (!sending) setReply(reply);
  openCompose();
}

/** Keeps the words of a post within reach, for its author. */
export function draftButton(label, line, identity, { text, payload, labels }) {
  const fitsDraft = () => isSameIdentity(author(), identity) && hasLabels(labels) && appData.value === payloadText(payload);
  return button(label, () => {
    if (sending) return openCompose(); // its reply would empty the draft
    if (hasText() && !fitsDraft()) return showWaitingDraft(label);
    line.dismiss();
    setAuthor(identity);
    const before = hasText() && draft.value;
    setDraft([before, text].filter(Boolean).join("\n"));
    setAppData(payloadText(payload));
    setReply(labels ? { labels } : null);
    openCompose(identity);
    if (before) showError(byId("compose-error"), "Its words have been added below your unsent draft from before.");
    nameParent(labels);
  });
}

/** Finds the text of the post that a draft answers. @param {string[]} [labels] */
async function nameParent(labels) {
  const parent = labels?.find((label) => label.startsWith("reply:"))?.slice("reply:".length);
  const answer = parent && (await call("GET", `/v1/posts/${parent}/content`).catch(() => null));
  if (!answer?.results[0]?.text || !hasLabels(labels)) return;
  keep("draft-reply", { about: answer.results[0].text, labels });
  drawControls();
}

/** @returns {Identity} */
const author = () => (hasText() && kept("draft-author")) || chosenIdentity();

function openCompose(identity = author()) {
  waiting = null;
  if (!isAnyInDoubt()) setText(byId("compose-error"), "");
  drawChoice(byId("post-as"), identity);
  setAuthor(shownIn(byId("post-as")));
  appData.closest("details").open = appData.value !== "";
  drawControls();
  byId("compose-dialog").showModal();
}

const waitingNote = "Waiting for your peer. You can close this: the outcome will be shown.";
const doubtNote = "An earlier try may be public. A draft that you change or empty makes a second post.";

/** Names where the end of an identity's wait for the posting rate is kept. @param {Identity} identity */
const retryAtOf = (identity) => `retry-at-${keyOrName(identity)}`;

function drawControls() {
  const length = [...draft.value].length;
  const wait = Math.ceil((kept(retryAtOf(kept("draft-author") ?? chosenIdentity())) - Date.now()) / 1000);
  const reply = kept("draft-reply");
  const isReply = reply?.labels.some((label) => label.startsWith("reply:"));
  setText(byId("compose-title"), isReply ? "Reply" : "New post");
  setText(byId("replying-to"), isReply ? `To: ${reply.about || "an earlier post"}` : reply?.labels.join(" ") ?? "");
  byId("replying").hidden = !reply;
  setText(byId("draft-length"), `${length} / ${maxChars}${length > maxChars ? `: ${count(length - maxChars, "character")} too many` : ""}`);
  byId("draft-length").classList.toggle("bad", length > maxChars);
  setText(byId("retry-wait"), wait > 0 ? `Try again in ${duration(wait)}` : "");
  setText(byId("compose-note"), sending ? waitingNote : doubtNote);
  byId("compose-note").hidden = !sending && !isAnyInDoubt();
  byId("publish").disabled = sending || length > maxChars || !hasText();
  byId("no-reply").disabled = byId("post-as").disabled = draft.readOnly = appData.readOnly = sending;
  clearTimeout(countdown);
  if (wait > 0) countdown = setTimeout(drawControls, 1000);
}

const duration = (seconds) => (seconds < 120 ? `${seconds} s` : `${Math.ceil(seconds / 60)} min`);

/** Every try at a post has one request id, so that the peer makes it once. isInDoubt says that one may have gone through. */
function tryAt(content, identity) {
  const isSame = ({ request_id, ...other }) => JSON.stringify(other) === JSON.stringify(content);
  const earlier = kept("tries")?.find((one) => isSameIdentity(one, identity) && isSame(one.post));
  return earlier ?? { ...identity, post: { ...content, request_id: crypto.getRandomValues(new Uint32Array(4)).join("-") } };
}

/**
 * Has the peer find the keys of a post's @names, and the thread of a parent that names none. Every try keeps what the first found.
 * @returns {Promise<{labels?: string[], unresolved: string[]}>}
 */
async function labelsFor({ text, labels }) {
  const has = (name) => labels?.some((label) => label.startsWith(name));
  if (!text.normalize("NFKC").includes("@") && (!has("reply:") || has("root:"))) return { labels, unresolved: [] };
  const asking = call("POST", "/v1/labels", { body: { text, labels } });
  return asking.catch(() => ({ labels, unresolved: ["its mentions and thread"] }));
}

/** @param {string[]} unresolved */
const unresolvedNote = (unresolved) =>
  unresolved.map((source) => ` Could not look up ${source.startsWith("reply:") ? "its thread" : source}.`).join("");

function keepTry(attempt) {
  const others = (kept("tries") ?? []).filter(({ post }) => post.request_id !== attempt.post.request_id);
  keep("tries", attempt.isInDoubt ? [...others, attempt] : others);
}

async function publish(event) {
  event.preventDefault();
  const identity = shownIn(byId("post-as"));
  const attempt = tryAt({ text: draft.value, payload: payloadFrom(appData.value) || undefined, labels: kept("draft-reply")?.labels }, identity);
  sending = true;
  keep(retryAtOf(identity), null);
  setText(byId("compose-error"), "");
  draft.focus(); // the button is about to be disabled
  drawControls();
  attempt.found ??= await labelsFor(attempt.post);
  keepTry({ ...attempt, isInDoubt: true });
  try {
    await conclude(attempt, await sendPost(identity, { ...attempt.post, labels: attempt.found.labels }));
  } catch (error) {
    if (isRefusal(error)) keepTry(attempt);
    if (error.retryAfter) keep(retryAtOf(identity), Date.now() + error.retryAfter * 1000);
    holdDraft(whyNotPosted(error, attempt));
  }
  sending = false;
  drawControls();
}

async function conclude(attempt, receipt) {
  if (attempt.isInDoubt) doubtLine?.dismiss();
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

/** @param {unknown[]} [shards] */
const storedNote = (shards) => (shards?.length > 0 ? `Stored on ${count(shards.length, "shard")}.` : "Stored among your posts. It has no word to be found by.");

function track({ post, isInDoubt, found, ...sentAs }, first) {
  const identity = sentAs.key ? sentAs : identityNamed(sentAs.name); // a first post has just made the key
  const line = addActivity(post.text);
  // The receipt may be that of a try from long ago.
  const once = isInDoubt ? ` Your tries made one post, dated ${new Date(first.time).toLocaleString()}.` : "";
  const another = isInDoubt ? draftButton("Post another", line, identity, post) : null;
  const show = ({ state, shards, held }) => {
    const note = { saved: storedNote(shards), pending: held ? heldNote : pendingNote }[state];
    if (note) line.show(state, note + unresolvedNote(found.unresolved) + once, another);
    else line.show("cancelled", "It has been cancelled or deleted.", draftButton("Edit again", line, identity, post));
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
  const note = "Any replies stay, without it. To correct it and keep them, use Edit.";
  confirmFirst({ question: "Delete this post for everyone?", about: post.text, verb: "Delete", identity, note }, async () => {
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

// Edits the member's profile.
import { addActivity, pendingNote } from "./activity.js";
import { call, explain, isRefusal, whyFailed } from "./api.js";
import { button, byId, setText, showError, sleep } from "./dom.js";
import { areIdentitiesKnown, choose, chosenName, defaultName, drawChoice, identityNamed, keyOrName, labelOf, listOwnKey, loadIdentities, ownerOf } from "./identity.js";
import { keep, kept } from "./kept.js";
import { clearLeaving, drawLeaving } from "./leave.js";
import { listMutes } from "./mutelists.js";
import { fetchProfile, fingerprint } from "./names.js";
import { openKeyFile } from "./ownkey.js";
import { payloadFrom, payloadText } from "./payload.js";
import { loadPending, pendingWrites } from "./outbox.js";
import { addSecret, offerSaving, secretPrefix, startSecrets } from "./secrets.js";
import { sendProfile } from "./writes.js";

const retryMs = 2000;
const maxKeyFileBytes = 4096;

const fields = { username: byId("username"), display_name: byId("display-name"), bio: byId("bio"), payload: byId("profile-payload") };
let loading = new AbortController();
// The form's identity, the profile that it began with, and the fields of saves that may have changed that. It is null while it loads.
let form = null;

export function startProfile() {
  byId("open-profile").addEventListener("click", openProfile);
  for (const [name, field] of Object.entries(fields)) {
    field.addEventListener("input", () => keep(editsOf(form.identity), { ...kept(editsOf(form.identity)), [name]: field.value }));
  }
  byId("discard-profile").addEventListener("click", () => {
    if (form) keep(editsOf(form.identity), null);
    load();
  });
  byId("identity").addEventListener("change", ({ target }) => {
    choose(target.value);
    load({ keepsFocus: true });
  });
  byId("profile").addEventListener("submit", save);
  byId("key-file").addEventListener("change", ({ target }) => {
    const [file] = target.files;
    target.value = ""; // or the same file could not be chosen again
    if (file) useIdentity(file.slice(0, maxKeyFileBytes).text().then((text) => identityIn(text.trim())));
  });
  byId("paste-secret").addEventListener("submit", (event) => {
    event.preventDefault();
    useIdentity(addSecret(byId("pasted-secret").value.trim()));
  });
  for (const offer of document.querySelectorAll(".first-key button")) offer.addEventListener("click", askForIdentity);
  startSecrets();
}

function openProfile() {
  byId("profile-dialog").showModal();
  load();
}

/** Keeps the words of an edit within reach, for its identity. */
export function editButton(line, identity, change) {
  return button("Edit again", () => {
    const owner = identity.isOwn ? identity : ownerOf(identity.key);
    if (!owner) return line.show("failed", `${labelOf(identity)} has been removed from this peer.`);
    line.dismiss();
    keep(editsOf(identity), { ...change, ...("payload" in change && { payload: payloadText(change.payload) }), ...kept(editsOf(identity)) });
    choose(owner.name);
    openProfile();
  });
}

function askForIdentity() {
  byId("compose-dialog").close();
  if (!byId("profile-dialog").open) openProfile();
  byId("key-files").open = true;
  byId("pasted-secret").focus();
}

/** Only Murmur's own secrets go to the peer. Any other key stays in the browser. @param {string} text */
async function identityIn(text) {
  if (text.startsWith(secretPrefix)) return addSecret(text);
  const key = await openKeyFile(text);
  listOwnKey(key, true);
  return key;
}

/** @param {Promise<string>} adding gives the identity's name */
async function useIdentity(adding) {
  try {
    choose(await adding);
    byId("pasted-secret").value = "";
    byId("key-files").open = false;
    setText(byId("key-error"), "");
    load();
  } catch (error) {
    showError(byId("key-error"), explain(error));
  }
}

const editsOf = (identity) => `profile-${keyOrName(identity)}`;

/** Returns an identity's unsaved edits. Those typed before its key was known become that key's. */
function takeEdits(identity) {
  const byName = editsOf({ name: identity.name });
  const early = kept(byName);
  keep(byName, null);
  if (early) keep(editsOf(identity), { ...kept(editsOf(identity)), ...early });
  return kept(editsOf(identity));
}

function setBusy(busy) {
  byId("profile-fields").disabled = byId("save-profile").disabled = busy;
}

async function load({ keepsFocus = false } = {}) {
  loading.abort();
  const { signal } = (loading = new AbortController());
  form = null;
  // The focus waits on the title. Anywhere else it is the member's choice, which a late reply must not undo.
  const title = byId("profile-title");
  if (!keepsFocus) title.focus();
  setBusy(true);
  // Nothing of the identity that was shown before may stay within reach.
  for (const field of Object.values(fields)) field.value = "";
  fields.payload.closest("details").open = false;
  drawIdentity();
  let outcome = await read(signal);
  if (signal.aborted) return;
  fillForm(outcome, signal);
  if (document.activeElement === title) fields.username.focus({ preventScroll: true }); // the member may have scrolled on
  while (outcome.hasFailed) {
    await sleep(retryMs);
    if (signal.aborted || !byId("profile-dialog").open) return;
    outcome = await read(signal);
    if (signal.aborted || byId("save-profile").disabled) return; // a save of the whole form is under way
    if (!outcome.hasFailed) fillForm(outcome, signal);
  }
}

/** Returns the chosen identity, and its profile as it will be once its pending edits are saved. */
async function read(signal) {
  let answer = { results: [], partial: false };
  let identity = identityNamed(chosenName());
  listMutes();
  try {
    await Promise.all([loadIdentities(), loadPending()]);
    if (signal.aborted) return {};
    identity = drawIdentity();
    const waiting = pendingProfiles(identity.key).findLast(goesOn);
    if (waiting) answer.results = [waiting.profile];
    else if (identity.key) answer = await fetchProfile(identity.key, signal);
  } catch {
    answer.partial = true;
  }
  const [loaded] = answer.results.map((profile) => ({ ...profile, payload: payloadText(profile.payload) }));
  return { identity, loaded, hasFailed: answer.partial && !answer.lost && !loaded };
}

/** What the member has typed stays. */
function fillForm({ identity, loaded, hasFailed }, signal) {
  form = { identity, loaded, inDoubt: {} };
  drawLeaving(identity, removeProfile, signal);
  const edits = takeEdits(identity);
  for (const [name, field] of Object.entries(fields)) field.value = edits?.[name] ?? loaded?.[name] ?? "";
  fields.payload.closest("details").open ||= fields.payload.value !== ""; // the member may have opened it meanwhile
  byId("unsaved").hidden = !edits;
  setText(byId("profile-error"), hasFailed ? "Could not load your current profile. Saving replaces all of it." : "");
  setBusy(false);
}

const pendingProfiles = (key) => pendingWrites("profile").filter((write) => write.key === key);

/** A held edit may never be made, and the peer builds no other on it. */
const goesOn = (write) => !write.held;

function drawIdentity() {
  const identity = identityNamed(chosenName());
  drawChoice(byId("identity"), identity);
  clearLeaving(identity);
  offerSaving(identity);
  setText(byId("own-key"), aboutKey(identity));
  return identity;
}

function aboutKey({ name, key }) {
  if (key) return `Anyone can take any username, so people know you by your fingerprint: ${fingerprint(key)}`;
  if (name !== defaultName) return "Your peer has not listed this identity.";
  return areIdentitiesKnown() ? "" : "Your peer has not said yet which keys it holds.";
}

/** Sending only what changed keeps what another tab or device has changed meanwhile. */
function changesIn({ loaded, inDoubt }) {
  const { payload, ...names } = fields;
  const profile = Object.fromEntries(Object.entries(names).map(([name, field]) => [name, field.value.trim()]));
  profile.username = profile.username.replace(/^@/, "");
  const differs = (name, value) => name in inDoubt || value !== (loaded?.[name] ?? "");
  const changes = Object.fromEntries(Object.entries(profile).filter(([name, value]) => !loaded || differs(name, value)));
  if (differs("payload", payload.value)) changes.payload = payloadFrom(payload.value);
  return changes;
}

async function save(event) {
  event.preventDefault();
  const saving = form;
  const { identity } = saving;
  const changes = changesIn(saving);
  const subject = `@${changes.username ?? saving.loaded.username}`;
  const sent = JSON.stringify(kept(editsOf(identity)));
  byId("save-profile").disabled = true;
  try {
    const receipt = await sendProfile(identity, changes);
    if (JSON.stringify(kept(editsOf(identity))) === sent) keep(editsOf(identity), null);
    await Promise.allSettled([loadIdentities(), loadPending()]); // a first profile has just made the key
    if (form === saving) byId("profile-dialog").close();
    else if (chosenName() === identity.name && byId("profile-dialog").open) load(); // it was read before this change
    trackProfile(addActivity(subject), identity, changes, receipt);
  } catch (error) {
    const wasInDoubt = Object.keys(saving.inDoubt).length > 0;
    const ifRefused = wasInDoubt ? "This try was refused, but an earlier one may have gone through." : "Not saved.";
    if (!isRefusal(error)) Object.assign(saving.inDoubt, changes);
    if (form !== saving) return addActivity(`${subject}, as ${labelOf(identity)}`).fail(error, ifRefused);
    if (!byId("profile-dialog").open) byId("profile-dialog").showModal();
    showError(byId("profile-error"), whyFailed(error, ifRefused));
  }
  if (form === saving) setBusy(false);
}

/** A profile has no receipt to read again. It is saved if it has left the outbox and the peer shows its outcome. */
export function trackProfile(line, identity, change, { key, state }) {
  const savedNote = `Your profile is ${change.remove ? "removed" : "updated"}.`;
  // The version proves nothing, since another device's change can have the same.
  const asSaved = (field, value) => (field === "username" ? value.trim().replace(/^@/, "") : value);
  const isIn = (profile) => Object.entries(change).every(([field, value]) => profile && (profile[field] ?? "") === asSaved(field, value));
  line.show(state, state === "pending" ? pendingNote : savedNote);
  // A cancel on this page has a line of its own.
  const isOurs = (write) => write.kind === "profile" && write.key === key && (change.remove ? !write.profile.username : isIn(write.profile));
  const ending = new AbortController();
  document.addEventListener("cancelled", ({ detail }) => isOurs(detail) && line.dismiss(), { signal: ending.signal });
  line.whilePending(async () => {
    await loadPending();
    if (state === "pending" && pendingProfiles(key).some(goesOn)) return "pending";
    const { results: [profile], partial } = await fetchProfile(key);
    if (state === "saved") return;
    const isMade = !partial && (change.remove ? !profile : isIn(profile));
    if (!isMade && pendingProfiles(key).length > 0) return "pending"; // it may be the held one
    if (partial) {
      line.show("pending", "It has left the outbox. Too few peers answer to tell whether it was saved.");
      return "pending";
    }
    if (isMade) line.show("saved", savedNote);
    else line.show("ended", "Your profile does not have this change. It was cancelled, or a later one took its place.", change.remove ? null : editButton(line, { ...identity, key }, change));
  }).finally(() => ending.abort());
}

async function removeProfile(line, identity) {
  const change = { remove: true };
  trackProfile(line, identity, change, await sendProfile(identity, change));
}

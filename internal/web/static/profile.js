// Edits the member's profile.
import { addActivity, pendingNote } from "./activity.js";
import { call, explain } from "./api.js";
import { byId, setText, showError } from "./dom.js";
import { choose, chosenName, drawChoice, keyOf, listOwnKey, loadIdentities } from "./identity.js";
import { keep, kept } from "./kept.js";
import { drawLeaving } from "./leave.js";
import { listMuted } from "./mute.js";
import { fingerprint, remember } from "./names.js";
import { openKeyFile } from "./ownkey.js";
import { payloadFrom, payloadText } from "./payload.js";
import { loadPending, pendingWrites } from "./pending.js";
import { sendProfile } from "./writes.js";

const fields = { username: byId("username"), display_name: byId("display-name"), bio: byId("bio"), payload: byId("profile-payload") };
let loading = new AbortController();
let loaded; // the profile that the form began with

export function startProfile() {
  byId("open-profile").addEventListener("click", () => {
    byId("profile-dialog").showModal();
    load();
    listMuted();
  });
  for (const [name, field] of Object.entries(fields)) {
    field.addEventListener("input", () => keep(editsOf(chosenName()), { ...kept(editsOf(chosenName())), [name]: field.value }));
  }
  byId("discard-profile").addEventListener("click", () => {
    keep(editsOf(chosenName()), null);
    load();
  });
  byId("identity").addEventListener("change", ({ target }) => {
    choose(target.value);
    load();
  });
  byId("profile").addEventListener("submit", save);
  byId("key-file").addEventListener("change", useKeyFile);
}

async function useKeyFile({ target }) {
  const [file] = target.files;
  target.value = ""; // or the same file could not be chosen again
  if (!file) return;
  try {
    const key = await openKeyFile(file);
    listOwnKey(key, true);
    choose(key);
    setText(byId("key-error"), "");
    load();
  } catch (error) {
    showError(byId("key-error"), explain(error));
  }
}

const editsOf = (identity) => `profile-${identity}`;

function setBusy(busy) {
  byId("profile-fields").disabled = byId("save-profile").disabled = busy;
}

async function load() {
  loading.abort();
  const { signal } = (loading = new AbortController());
  const warning = "Could not load your current profile. Saving replaces all of it.";
  let answer = { results: [], partial: false };
  setBusy(true);
  try {
    await Promise.all([loadIdentities(), loadPending()]);
    const key = keyOf(chosenName());
    const waiting = pendingProfiles(key).at(-1);
    if (waiting) answer.results = [waiting.profile];
    else if (key) answer = await call("GET", `/v1/profiles/${key}`, { signal });
  } catch {
    answer.partial = true;
  }
  if (signal.aborted) return;
  [loaded] = answer.results.map((profile) => ({ ...profile, payload: payloadText(profile.payload) }));
  drawIdentity();
  drawLeaving(chosenName());
  const edits = kept(editsOf(chosenName()));
  for (const [name, field] of Object.entries(fields)) field.value = edits?.[name] ?? loaded?.[name] ?? "";
  fields.payload.closest("details").open = fields.payload.value !== "";
  byId("unsaved").hidden = !edits;
  setText(byId("profile-error"), answer.partial && !loaded ? warning : "");
  setBusy(false);
  if (document.activeElement !== byId("identity")) fields.username.focus();
}

const pendingProfiles = (key) => pendingWrites("profile").filter((write) => write.key === key);

function drawIdentity() {
  const key = keyOf(chosenName());
  drawChoice(byId("identity"));
  setText(byId("own-key"), key
    ? `Anyone can take any username, so people know you by your fingerprint: ${fingerprint(key)}`
    : "Your key is made when you first post or save a profile.");
}

async function save(event) {
  event.preventDefault();
  const { payload, ...names } = fields;
  const profile = Object.fromEntries(Object.entries(names).map(([name, field]) => [name, field.value.trim()]));
  profile.username = profile.username.replace(/^@/, "");
  // Sending only what changed keeps what another tab or device has changed meanwhile.
  const changes = Object.fromEntries(Object.entries(profile).filter(([name, value]) => !loaded || value !== (loaded[name] ?? "")));
  if (payload.value !== (loaded?.payload ?? "")) changes.payload = payloadFrom(payload.value);
  const as = byId("identity").value;
  const sent = JSON.stringify(kept(editsOf(as)));
  byId("save-profile").disabled = true;
  try {
    const receipt = await sendProfile(as, changes);
    if (JSON.stringify(kept(editsOf(as))) === sent) keep(editsOf(as), null);
    await Promise.allSettled([loadIdentities(), loadPending()]); // a first profile has just made the key
    byId("profile-dialog").close();
    trackProfile(addActivity(`@${profile.username}`), receipt);
  } catch (error) {
    if (!byId("profile-dialog").open) byId("profile-dialog").showModal();
    showError(byId("profile-error"), `${error.code === "rate_limited" ? "Refused." : "Not saved."} ${explain(error)}`);
  }
  setBusy(false);
}

/** A profile has no receipt to read again. It is saved if it has left the outbox and the peer shows its outcome. */
export function trackProfile(line, { key, version, state }, { isRemoval = false } = {}) {
  const savedNote = `Your profile is ${isRemoval ? "removed" : "updated"}.`;
  line.show(state, state === "pending" ? pendingNote : savedNote);
  line.whilePending(async () => {
    await loadPending();
    if (state === "pending" && pendingProfiles(key).length > 0) return "pending";
    const [profile] = (await call("GET", `/v1/profiles/${key}`)).results;
    remember(key, profile);
    if (state === "saved" || (profile ? profile.version >= version : isRemoval)) line.show("saved", savedNote);
    else line.show("cancelled", "Your profile stays as it was.");
  });
}

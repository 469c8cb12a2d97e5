// Edits the member's profile.
import { addActivity } from "./activity.js";
import { call, explain } from "./api.js";
import { byId, setText, showError } from "./dom.js";
import { choose, chosenName, drawChoice, keyOf, loadIdentities } from "./identity.js";
import { keep, kept } from "./kept.js";
import { listMuted } from "./mute.js";
import { fingerprint, remember } from "./names.js";

const fields = { username: byId("username"), display_name: byId("display-name"), bio: byId("bio") };
let loading = new AbortController();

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
    await loadIdentities();
    const key = keyOf(chosenName());
    if (key) answer = await call("GET", `/v1/profiles/${key}`, { signal });
  } catch {
    answer.partial = true;
  }
  if (signal.aborted) return;
  drawIdentity();
  const edits = kept(editsOf(chosenName()));
  for (const [name, field] of Object.entries(fields)) field.value = edits?.[name] ?? answer.results[0]?.[name] ?? "";
  byId("unsaved").hidden = !edits;
  setText(byId("profile-error"), answer.partial && answer.results.length === 0 ? warning : "");
  setBusy(false);
  if (document.activeElement !== byId("identity")) fields.username.focus();
}

function drawIdentity() {
  const key = keyOf(chosenName());
  drawChoice(byId("identity"));
  setText(byId("own-key"), key
    ? `Anyone can take any username, so people know you by your fingerprint: ${fingerprint(key)}`
    : "Your key is made when you first post or save a profile.");
}

async function save(event) {
  event.preventDefault();
  const profile = Object.fromEntries(Object.entries(fields).map(([name, field]) => [name, field.value.trim()]));
  profile.username = profile.username.replace(/^@/, "");
  const as = byId("identity").value;
  const sent = JSON.stringify(kept(editsOf(as)));
  byId("save-profile").disabled = true;
  try {
    const { key, version, state } = await call("PUT", "/v1/profile", { body: { ...profile, as } });
    if (JSON.stringify(kept(editsOf(as))) === sent) keep(editsOf(as), null);
    await loadIdentities().catch(() => {}); // a first profile has just made the key
    remember(key, { ...profile, version });
    byId("profile-dialog").close();
    const line = addActivity(`@${profile.username}`);
    if (state === "saved") line.show(state, "Your profile is updated.");
    else line.show(state, "Your peer has the new profile and keeps trying to save it.");
    // A profile has no receipt to read again, and it is only certain once the peer has nothing left to send.
    if (state === "pending") {
      line.whilePending(async () => {
        if ((await call("GET", "/v1/status")).outbox > 0) return "pending";
        const { results } = await call("GET", `/v1/profiles/${key}`);
        if (!(results[0]?.version >= version)) return "pending";
        line.show("saved", "Your profile is updated.");
      });
    }
  } catch (error) {
    if (!byId("profile-dialog").open) byId("profile-dialog").showModal();
    showError(byId("profile-error"), `${error.code === "rate_limited" ? "Refused." : "Not saved."} ${explain(error)}`);
  }
  setBusy(false);
}

// Connects to the peer, starts the parts of the page, and keeps an eye on the peer's health.
import { call, hasToken, setToken } from "./api.js";
import { startCompletions } from "./completions.js";
import { startCompose } from "./compose.js";
import { byId, repeat } from "./dom.js";
import { startFollows } from "./follows.js";
import { showOffline, showStatus } from "./health.js";
import { loadIdentities } from "./identity.js";
import { loadMuted } from "./mute.js";
import { startMuteLists } from "./mutelists.js";
import { loadNetwork, startNetwork } from "./network.js";
import { loadPending } from "./outbox.js";
import { startPending } from "./pending.js";
import { startProfile } from "./profile.js";
import { startSearch } from "./search.js";
import { startTrending } from "./trending.js";

const statusEveryMs = 3000;

let started = false;

/** Moves a token out of the address, so that it is not bookmarked or passed on with a search. */
function takeToken() {
  const address = new URLSearchParams(location.hash.slice(1));
  if (!address.has("token")) return false;
  setToken(address.get("token"));
  address.delete("token");
  history.replaceState(null, "", address.size > 0 ? `#${address}` : location.pathname);
  return true;
}

function setLocked(locked) {
  byId("locked").hidden = !locked;
  byId("app").hidden = byId("actions").hidden = byId("peer-state").hidden = locked;
}

/** The page has no service worker, so one that controls it is another program's, and would read every request. */
async function reloadWithoutWorkers() {
  const registrations = await navigator.serviceWorker.getRegistrations();
  await Promise.all(registrations.map((registration) => registration.unregister()));
  location.reload();
}

async function checkPeer() {
  if (!hasToken()) return setLocked(true);
  try {
    const status = await call("GET", "/v1/status");
    // A peer that has yet to join has a status and nothing else.
    await Promise.allSettled([loadIdentities(), loadMuted(), loadPending(), started || loadNetwork()]);
    showStatus(status);
  } catch (error) {
    showOffline(error);
  }
  setLocked(false);
  if (started) return;
  started = true;
  startCompose();
  startPending();
  startProfile();
  startMuteLists();
  startNetwork();
  startSearch();
  startCompletions();
  startFollows();
  startTrending();
}

for (const close of document.querySelectorAll("[data-close]")) {
  close.addEventListener("click", () => close.closest("dialog").close());
}
if (navigator.serviceWorker?.controller) {
  reloadWithoutWorkers();
} else {
  addEventListener("hashchange", () => takeToken() && checkPeer());
  takeToken();
  repeat(statusEveryMs, checkPeer);
}

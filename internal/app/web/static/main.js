// Connects to the peer, starts the parts of the page, and keeps an eye on the peer's health.
import { call, explain, hasToken, setToken } from "./api.js";
import { startCompletions } from "./completions.js";
import { startCompose } from "./compose.js";
import { byId, element, repeat, setText } from "./dom.js";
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
let problemsShown = "";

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

function showHealth(tone, label, problems) {
  if (tone === "good" && byId("peer-state").matches(".warn, .bad")) document.dispatchEvent(new Event("searchagain"));
  byId("peer-state").className = `badge ${tone}`;
  setText(byId("peer-state"), label);
  if (problemsShown === JSON.stringify(problems)) return;
  problemsShown = JSON.stringify(problems);
  byId("problems").replaceChildren(...problems.map(({ message, advice }) =>
    element("li", {}, element("strong", {}, message), element("span", {}, advice))));
}

async function checkPeer() {
  if (!hasToken()) return setLocked(true);
  try {
    const { ready, problems } = await call("GET", "/v1/status");
    // A peer that has yet to join has a status and nothing else.
    await Promise.allSettled([loadIdentities(), loadMuted(), loadPending(), started || loadNetwork()]);
    showHealth(ready ? "good" : "warn", ready ? "connected" : "not ready", problems);
  } catch (error) {
    showHealth("bad", "offline", [{ message: explain(error), advice: "Once it runs again, open the new address that “murmur page” prints." }]);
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

// Tells the member in one line what the peer's problems mean to them. The operator's advice goes to the network view.
import { explain } from "./api.js";
import { byId, count, element, setText } from "./dom.js";

/** @typedef {{code: string, message: string, advice: string}} Problem */
/** @typedef {{tone: string, label: string, line: string}} Health */

const connected = { tone: "good", label: "connected", line: "" };
const notReady = { tone: "warn", label: "not ready", line: "Your peer is still joining the network." };

// The gravest comes first. Any other problem leaves searching and posting as they are.
const troubles = [
  {
    codes: ["store_failed", "disk_stalled", "disk_full"],
    tone: "bad", label: "cannot save", line: "This device’s disk is full or failing, so you cannot post.",
  }, {
    codes: ["cut_off", "not_joined", "other_addresses", "too_few_peers"],
    tone: "bad", label: "cut off", line: "Too few members are within reach. Results may be missing, and your posts wait.",
  }, {
    codes: ["replicas_lost", "members_missing"],
    tone: "warn", label: "outage", line: "Part of the network is down. Results may be missing, and posts may wait.",
  }, {
    codes: ["slow_link"],
    tone: "warn", label: "slow", line: "Your connection is slow. Results may be missing, and posts may wait.",
  },
];

let drawn = "[]";

byId("show-advice").addEventListener("click", () => {
  byId("advice").open = true;
  byId("advice").firstElementChild.focus();
  byId("advice").scrollIntoView({ block: "nearest" });
});

/** @param {{ready: boolean, problems: Problem[]}} status */
export function showStatus({ ready, problems }) {
  const trouble = troubles.find(({ codes }) => problems.some(({ code }) => codes.includes(code)));
  show(trouble ?? (ready ? connected : notReady), problems);
}

/** @param {Error} error */
export function showOffline(error) {
  show({ tone: "bad", label: "offline", line: `${explain(error)} Once it runs again, open the new address that “murmur page” prints.` }, []);
}

/** @param {Health} health @param {Problem[]} problems */
function show({ tone, label, line }, problems) {
  const badge = byId("peer-state");
  if (tone === "good" && badge.matches(".warn, .bad")) document.dispatchEvent(new Event("searchagain"));
  badge.className = `badge ${tone}`;
  setText(badge, label);
  setText(byId("outage-line"), line);
  // An open dialog covers that line, and is where a member is likeliest to wait for a peer that has gone.
  for (const dialog of document.querySelectorAll("dialog")) dialog.dataset.offline = label === "offline" ? line : "";
  byId("advice").hidden = byId("show-advice").hidden = problems.length === 0;
  if (drawn === JSON.stringify(problems)) return;
  drawn = JSON.stringify(problems);
  setText(byId("advice").firstElementChild, `${count(problems.length, "note")} on the network, for whoever runs this peer`);
  byId("problems").replaceChildren(...problems.map(({ message, advice }) =>
    element("li", {}, element("strong", {}, message), element("span", {}, advice))));
}

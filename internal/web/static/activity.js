// The member's latest changes, each with how far it has got.
import { button, byId, element, repeat, setText } from "./dom.js";

const maxShown = 3;
const pollMs = 1500;
const tones = { saved: "good", deleted: "good", pending: "warn", refused: "bad", failed: "bad" };

/** Adds a line about a subject, such as a post's text. Fill it in with show. */
export function addActivity(subject) {
  const badge = element("span");
  const detail = element("span", { class: "detail" });
  const slot = element("span");
  const line = element("li", {},
    badge,
    element("span", { class: "about" }, element("bdi", { class: "subject" }, subject), detail),
    slot,
    button("×", () => dismiss(line), { class: "plain", "aria-label": "Dismiss" }));
  const list = byId("activity");
  list.prepend(line);
  // Whatever is unfinished or went wrong stays until the member dismisses it.
  [...list.children].slice(maxShown).filter((old) => old.dataset.settled === "true").forEach((old) => old.remove());

  return {
    show(state, text, action) {
      badge.className = `badge ${tones[state] ?? ""}`;
      line.dataset.settled = !["warn", "bad"].includes(tones[state]);
      setText(badge, state);
      setText(detail, text);
      slot.replaceChildren(action ?? "");
    },
    /** Calls check until it says that the change is no longer pending, or the line is dismissed. */
    whilePending(check) {
      repeat(pollMs, async () => line.isConnected && (await check().catch(() => "pending")) === "pending");
    },
    dismiss: () => dismiss(line),
  };
}

function dismiss(line) {
  if (line.contains(document.activeElement)) byId("query").focus();
  line.remove();
}

// The member's latest changes, each with how far it has got.
import { isRefusal, whyFailed } from "./api.js";
import { button, byId, element, repeat, setText } from "./dom.js";

const goodNewsMs = 10_000;
const pollMs = 1500;
const tones = { saved: "good", deleted: "good", pending: "warn", failed: "bad", unconfirmed: "bad" };

export const pendingNote = "Your peer has it and keeps trying, even after a restart.";

// The tray floats at the foot of the window, since the member may be anywhere in a long list.
byId("tray").showPopover();
new ResizeObserver(() => document.documentElement.style.setProperty("--tray", `${byId("tray").offsetHeight}px`)).observe(byId("tray"));

const cancels = new Set(); // those under way on this page

/** A poll can see a cancel before its reply comes, and the line must still be watching then. @param {Promise<unknown>} cancel */
export function whileCancelling(cancel) {
  cancels.add(cancel);
  return cancel.finally(() => cancels.delete(cancel));
}

/** Adds a line about a subject, such as a post's text. Fill it in with show. */
export function addActivity(subject, onDismiss = () => {}) {
  const badge = element("span");
  const detail = element("span", { class: "detail" });
  const slot = element("span");
  const end = () => {
    dismiss(line);
    onDismiss();
  };
  const line = element("li", {},
    badge,
    element("span", { class: "about" }, element("bdi", { class: "subject" }, subject), detail),
    slot,
    button("×", end, { class: "plain", "aria-label": "Dismiss" }));
  const list = byId("activity");
  list.prepend(line);
  let fading = 0;

  return {
    show(state, text, action) {
      badge.className = `badge ${tones[state] ?? ""}`;
      // Whatever is unfinished or went wrong stays until the member dismisses it.
      clearTimeout(fading);
      if (tones[state] === "good") fading = setTimeout(() => dismiss(line), goodNewsMs);
      setText(badge, state);
      setText(detail, text);
      if (slot.firstChild !== action) slot.replaceChildren(action ?? ""); // or it would lose the focus
      if (tones[state] === "bad") raise(line);
    },
    fail(error, ifRefused, action) {
      this.show(isRefusal(error) ? "failed" : "unconfirmed", whyFailed(error, ifRefused), action);
    },
    /** Calls check until it says that the change is no longer pending, or the line is dismissed. */
    async whilePending(check) {
      await repeat(pollMs, async () => line.isConnected && (await check().catch(() => "pending")) === "pending");
      await Promise.allSettled(cancels);
    },
    dismiss: end,
  };
}

/** Brings a line in front of any dialog. What was shown last is on top. */
function raise(line) {
  byId("tray").hidePopover();
  byId("tray").showPopover();
  line.scrollIntoView({ block: "nearest" });
}

function dismiss(line) {
  if (line.contains(document.activeElement)) byId("query").focus({ preventScroll: true });
  line.remove();
}

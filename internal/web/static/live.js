// Follows a query's new posts, through whatever interrupts the stream.
import { follow } from "./api.js";
import { byId, setText, sleep } from "./dom.js";

const reconnectMs = 2000;

/** Runs until signal ends it. onGap is called when the stream goes on after it may have left something out. */
export async function keepFollowing(query, signal, { onPost, onGap }) {
  const state = (text) => setText(byId("live-state"), text);
  signal.addEventListener("abort", () => state(""));
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    await follow(query, signal, (event, body) => {
      if (signal.aborted) return;
      state(event === "error" ? `Live results may be missing: ${body.error.message}.` : "");
      if (event === "open" && !isFirst) onGap();
      if (event === "post") onPost(body);
    }).catch(() => {}); // however the stream ended, the cure is the same
    if (!signal.aborted) state("Live results stopped. Reconnecting…");
    await sleep(reconnectMs);
  }
}

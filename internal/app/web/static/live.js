// Follows a query's new posts, through whatever interrupts the stream.
import { follow } from "./api.js";
import { byId, setText, sleep } from "./dom.js";

const reconnectMs = 2000;
// A hot query skips posts every second. Fetching those would never end, so that waits for a lull.
const lullMs = 3000;

/**
 * Runs until signal ends it. newest is the time of the latest post shown.
 * onEdited is given the new version only if that still matches.
 * onSkip is called when the stream leaves posts out, and onGap when a search would find those.
 */
export async function keepFollowing(query, newest, signal, { onPost, onEdited, onDeleted, onSkip, onGap }) {
  const state = (text) => setText(byId("live-state"), text);
  let lull = 0;
  let isBehind = false;
  const catchUp = () => {
    state("");
    onGap();
  };
  const skipped = () => {
    state("Posts are coming too fast to show them all.");
    onSkip();
    clearTimeout(lull);
    lull = setTimeout(catchUp, lullMs);
  };
  const fallBehind = (why) => {
    state(why);
    clearTimeout(lull);
    isBehind = true;
  };
  const handlers = {
    post: onPost,
    edited: ({ post }) => onEdited(post.id, post),
    deleted: ({ id, edited }) => (edited ? onEdited(id) : onDeleted(id)),
    skipped: (range) => range.only_late || skipped(),
    error: ({ error }) => fallBehind(`Live results may be missing: ${error.message}.`),
    current: ({ since }) => {
      if (isBehind) catchUp();
      else if (Date.parse(since) > newest) skipped(); // more than a page came before the stream opened
      [isBehind, newest] = [false, Infinity];
    },
  };
  signal.addEventListener("abort", () => fallBehind(""));
  while (!signal.aborted) {
    // However the stream ends, the cure is the same.
    await follow(query, signal, (event, body) => signal.aborted || handlers[event]?.(body)).catch(() => {});
    if (!signal.aborted) fallBehind("Live results stopped. Reconnecting…");
    await sleep(reconnectMs);
  }
}

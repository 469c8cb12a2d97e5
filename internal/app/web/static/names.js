// Shows who a key is: the name from its profile, and always its fingerprint, since names are not unique.
import { call } from "./api.js";
import { dueMs } from "./deleted.js";
import { element } from "./dom.js";

const maxKnown = 1000;
export const renewEveryMs = 1000;
// A change of name is due within dueMs. This leaves time for the next renewal and its answer.
const keepMs = dueMs - 2 * renewEveryMs;
// A browser opens six connections to a host, and searches must not queue behind names.
const maxLookups = 2;

const known = new Map(); // key -> {profile, version, askedAt, at}, oldest first. version outlives a removed profile.
const looking = new Set();
const askedLately = new Set(); // keys, for keepMs each
const inView = new Set(); // labels on the screen
const waiting = new Set(); // labels whose turn for a lookup is to come

export const fingerprint = (key) => key.slice(0, 16).match(/.{4}/g).join("-");

export const postsBy = (key) => `#${new URLSearchParams({ posts: `from:${key}` })}`;

/** isKnown spares the lookup, which would also make the peer count the key as met. */
export function nameLabel(key, { isKnown = false } = {}) {
  const label = element("a", { class: "who", href: postsBy(key), "data-key": key, title: `Posts by ${key}` });
  // A name from longer ago may have been changed or removed since.
  draw(label, isKnown || performance.now() - known.get(key)?.askedAt < dueMs ? profileOf(key) : null);
  label.toggleAttribute("data-known", isKnown);
  // The observer reports each label once straight away. Labels below the fold wait for a scroll.
  if (!isKnown) watcher.observe(label);
  return label;
}

/** Labels hear of no change while they are off the page. */
export function renewLabels(list) {
  for (const label of list.querySelectorAll(".who")) {
    draw(label, profileOf(label.dataset.key));
    if (!label.hasAttribute("data-known")) watcher.observe(label);
  }
}

/** Asks again for the names on the screen that are about to be out of date. */
export function renewNamesInView() {
  for (const label of inView) waiting.add(label);
  lookUp();
}

export function avatar(key) {
  const node = element("span", { class: "avatar", "aria-hidden": "true" });
  node.style.setProperty("--hue", parseInt(key.slice(4, 8), 16) % 360);
  node.style.setProperty("--turn", `${parseInt(key.slice(8, 12), 16) % 360}deg`);
  return node;
}

/** Notes a key's profile, or that it has none, from a request made at askedAt. Nothing older ever replaces something newer. */
export function remember(key, profile, askedAt) {
  const before = known.get(key);
  const version = profile?.version ?? before?.version ?? -1;
  // A removal has no version to go by, and answers can overtake each other.
  const isOlder = before && (version < before.version || (version === before.version && askedAt < before.at));
  if (!isOlder) {
    known.delete(key);
    known.set(key, { profile, version, askedAt, at: performance.now() });
    if (known.size > maxKnown) known.delete(known.keys().next().value);
  }
  for (const label of document.querySelectorAll(`.who[data-key="${CSS.escape(key)}"]`)) draw(label, profileOf(key));
  if (before && contentOf(before.profile) !== contentOf(profileOf(key))) document.dispatchEvent(new Event("redraw"));
}

/**
 * Tells a profile's contents apart. The version alone does not, since a merge has that of its latest part.
 * @type {(profile?: {version: number, username: string, display_name: string, bio: string, payload?: string}) => string}
 */
export const contentOf = (profile) =>
  JSON.stringify([profile?.version, profile?.username, profile?.display_name, profile?.bio, profile?.payload]);

const profileOf = (key) => known.get(key)?.profile;

export const isRemembered = (key) => known.has(key);

/** The newest that the page has seen of a profile, or nothing if that has been removed. */
export const newestOf = (profile) => (known.has(profile.key) ? known.get(profile.key).profile : profile);

/** Returns the peer's answer, and notes what it shows. */
export async function fetchProfile(key, signal) {
  const askedAt = performance.now();
  const answer = await call("GET", `/v1/profiles/${key}`, { signal });
  if (answer.results.length > 0 || !answer.partial) remember(key, answer.results[0], askedAt);
  return answer;
}

/** Leaves equal names alone, so that a click or a selection on them is not lost. */
function draw(label, profile) {
  const { key } = label.dataset;
  const names = JSON.stringify([profile?.display_name, profile?.username]);
  if (label.dataset.names === names) return;
  label.dataset.names = names;
  const parts = [
    profile?.display_name && element("bdi", { class: "name" }, profile.display_name),
    profile && element("bdi", { class: "username" }, `@${profile.username}`),
    element("code", { class: "fingerprint" }, fingerprint(key)),
  ];
  label.replaceChildren(...parts.filter(Boolean));
}

const watcher = new IntersectionObserver((entries) => {
  for (const { target, isIntersecting } of entries) {
    for (const labels of [inView, waiting]) {
      if (isIntersecting) labels.add(target);
      else labels.delete(target);
    }
    if (!target.isConnected) watcher.unobserve(target);
  }
  lookUp();
}, { rootMargin: "200px" });

function lookUp() {
  for (const label of waiting) {
    if (looking.size >= maxLookups) return;
    waiting.delete(label);
    const { key } = label.dataset;
    if (!label.isConnected) inView.delete(label);
    if (!label.isConnected || looking.has(key) || askedLately.has(key)) continue;
    looking.add(key);
    askedLately.add(key);
    setTimeout(() => askedLately.delete(key), keepMs);
    fetchProfile(key)
      .catch(() => {}) // the fingerprint alone is still a true name
      .finally(() => {
        looking.delete(key);
        lookUp();
      });
  }
}

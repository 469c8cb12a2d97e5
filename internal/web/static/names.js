// Shows who a key is: the name from its profile, and always its fingerprint, since names are not unique.
import { call } from "./api.js";
import { element } from "./dom.js";

const maxKnown = 1000;
const keepMs = 60_000;
// A browser opens six connections to a host, and searches must not queue behind names.
const maxLookups = 2;

const known = new Map(); // key -> {profile, version, at}, oldest first. version outlives a removed profile.
const looking = new Set();
const inView = new Set(); // labels on the screen that have not asked for their profile yet

export const fingerprint = (key) => key.slice(0, 16).match(/.{4}/g).join("-");

export const postsBy = (key) => `#${new URLSearchParams({ posts: `from:${key}` })}`;

/** isKnown spares the lookup, which would also make the peer count the key as met. */
export function nameLabel(key, { isKnown = false } = {}) {
  const label = element("a", { class: "who", href: postsBy(key), "data-key": key, title: `Posts by ${key}` });
  draw(label);
  label.toggleAttribute("data-known", isKnown);
  // The observer reports each label once straight away. Labels below the fold wait for a scroll.
  if (!isKnown) watcher.observe(label);
  return label;
}

/** Labels hear of no change while they are off the page. */
export function renewLabels(list) {
  for (const label of list.querySelectorAll(".who")) {
    draw(label);
    if (!label.hasAttribute("data-known")) watcher.observe(label);
  }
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
  if (before && (version < before.version || (version === before.version && askedAt < before.at))) return;
  known.delete(key);
  known.set(key, { profile, version, at: performance.now() });
  if (known.size > maxKnown) known.delete(known.keys().next().value);
  if (before && before.profile?.version === profile?.version) return;
  document.querySelectorAll(`.who[data-key="${CSS.escape(key)}"]`).forEach(draw);
  if (before) document.dispatchEvent(new Event("redraw"));
}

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

function draw(label) {
  const { key } = label.dataset;
  const profile = known.get(key)?.profile;
  const parts = [
    profile?.display_name && element("bdi", { class: "name" }, profile.display_name),
    profile && element("bdi", { class: "username" }, `@${profile.username}`),
    element("code", { class: "fingerprint" }, fingerprint(key)),
  ];
  label.replaceChildren(...parts.filter(Boolean));
}

const watcher = new IntersectionObserver((entries) => {
  for (const { target, isIntersecting } of entries) {
    if (isIntersecting) inView.add(target);
    if (isIntersecting || !target.isConnected) watcher.unobserve(target);
  }
  lookUp();
}, { rootMargin: "200px" });

function lookUp() {
  for (const label of inView) {
    if (looking.size >= maxLookups) return;
    inView.delete(label);
    const { key } = label.dataset;
    if (!label.isConnected || looking.has(key) || performance.now() - known.get(key)?.at < keepMs) continue;
    looking.add(key);
    fetchProfile(key)
      .catch(() => {}) // the fingerprint alone is still a true name
      .finally(() => {
        looking.delete(key);
        lookUp();
      });
  }
}

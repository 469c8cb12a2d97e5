// Shows who a key is: the name from its profile, and always its fingerprint, since names are not unique.
import { call } from "./api.js";
import { element } from "./dom.js";

const maxKnown = 1000;
const keepMs = 60_000;
// A browser opens six connections to a host, and searches must not queue behind names.
const maxLookups = 2;

const known = new Map(); // key -> {profile, at}, oldest first
const looking = new Set();
const inView = new Set(); // labels on the screen that have not asked for their profile yet

export const fingerprint = (key) => key.slice(0, 16).match(/.{4}/g).join("-");

export const postsBy = (key) => `#${new URLSearchParams({ posts: `from:${key}` })}`;

/** isKnown spares the lookup, which would also make the peer count the key as met. */
export function nameLabel(key, { isKnown = false } = {}) {
  const label = element("a", { class: "who", href: postsBy(key), "data-key": key, title: `Posts by ${key}` });
  draw(label);
  // The observer reports each label once straight away. Labels below the fold wait for a scroll.
  if (!isKnown) watcher.observe(label);
  return label;
}

export function avatar(key) {
  const node = element("span", { class: "avatar", "aria-hidden": "true" });
  node.style.setProperty("--hue", parseInt(key.slice(4, 8), 16) % 360);
  node.style.setProperty("--turn", `${parseInt(key.slice(8, 12), 16) % 360}deg`);
  return node;
}

/** Notes a key's profile, or that it has none. An older version never replaces a newer one. */
export function remember(key, profile) {
  const before = known.get(key)?.profile;
  known.delete(key);
  known.set(key, { profile: before?.version > profile?.version ? before : profile, at: Date.now() });
  if (known.size > maxKnown) known.delete(known.keys().next().value);
  document.querySelectorAll(`.who[data-key="${CSS.escape(key)}"]`).forEach(draw);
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
    if (!label.isConnected || looking.has(key) || Date.now() - known.get(key)?.at < keepMs) continue;
    looking.add(key);
    call("GET", `/v1/profiles/${key}`)
      .then(({ results, partial }) => (results.length > 0 || !partial) && remember(key, results[0]))
      .catch(() => {}) // the fingerprint alone is still a true name
      .finally(() => {
        looking.delete(key);
        lookUp();
      });
  }
}

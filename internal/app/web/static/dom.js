// Builds elements. Strings only ever become text nodes, so what members write stays text.

export const byId = (id) => document.getElementById(id);

/** Attributes named "on…" are listeners. Children that are null, false or "" are left out. */
export function element(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function shape(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) node.addEventListener(name.slice(2), value);
    else node.setAttribute(name, value);
  }
  node.append(...children.filter(Boolean));
  return node;
}

export function button(label, onclick, attributes = {}) {
  return element("button", { type: "button", onclick, ...attributes }, label);
}

/** A link to the posts that a query finds. */
export const searchLink = (query, label, attributes = {}) => element("a", { href: `#${new URLSearchParams({ posts: query })}`, ...attributes }, label);

/** A member's text, with each mention and link set apart, so that the words decide which way it runs. */
export const isolated = (text) =>
  text.split(/(https?:\/\/\S+|(?<![\p{L}\p{N}])@[\p{L}\p{M}\p{N}_@.-]*[\p{L}\p{M}\p{N}_])/u).map((part, i) => (i % 2 ? element("bdi", {}, part) : part));

/** The second click of a double click lands on whatever the first has put under the pointer. */
export const unlessDoubled = (act) => (event) => event.detail > 1 || act(event);

/** Leaves equal text alone, so that a screen reader does not announce it again. */
export function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

export const count = (n, one, many = `${one}s`) => `${n.toLocaleString("en")} ${n === 1 ? one : many}`;

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Runs step now and then every so often, but not while the tab is hidden. Ends if step returns false. */
export async function repeat(ms, step) {
  while ((await step()) !== false) {
    do await sleep(ms);
    while (document.hidden);
  }
}

/** Makes a list hold these items. The focus stays where it is, or goes on from an item that leaves. */
export function arrange(list, items, lastResort) {
  const staying = new Set(items);
  for (const item of [...list.children].filter((each) => !staying.has(each))) {
    if (item.contains(document.activeElement)) (item.nextElementSibling ?? lastResort).focus({ preventScroll: true });
    item.remove();
  }
  const focused = document.activeElement;
  items.forEach((item, i) => list.children[i] === item || list.insertBefore(item, list.children[i] ?? null));
  if (focused !== document.activeElement) focused.focus({ preventScroll: true });
}

/** Makes a change, and scrolls so that the list's focused item, or else its first in view, stays where it was. */
export function keepingPlace(list, change) {
  const top = (item) => item.getBoundingClientRect().top;
  const inView = scrollY > 0 ? [...list.children].filter((item) => item.getBoundingClientRect().bottom > 0 && top(item) < innerHeight) : [];
  const anchors = [...inView.filter((item) => item.contains(document.activeElement)), ...inView].map((item) => [item, top(item)]);
  change();
  const [anchor, before] = anchors.find(([item]) => item.isConnected) ?? [];
  if (anchor) scrollBy(0, top(anchor) - before);
}

/** Shows why something failed, and brings that into view. An empty text clears it. */
export function showError(node, text) {
  setText(node, text);
  if (text) node.scrollIntoView({ block: "nearest" });
}

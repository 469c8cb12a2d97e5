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

// A search also finds its words' other forms. This says which, and offers the exact search.
import { byId, element } from "./dom.js";

/** The parameters that make a search loose. */
export const loosely = { loose: true, language: navigator.language };

/**
 * @param {string} typed
 * @param {string} [ran] the query that the answer names
 */
export function sayForms(typed, ran = typed) {
  const line = byId("forms");
  if (line.dataset.shown === typed + ran) return;
  line.dataset.shown = typed + ran;
  if (ran === typed) return line.replaceChildren();
  line.replaceChildren(
    element("span", { title: ran }, "Searched for ", element("bdi", {}, ran)),
    element("a", { href: `#${new URLSearchParams({ posts: typed, exact: true })}` }, "Exact words only"));
}

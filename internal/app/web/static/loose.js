// A search also finds its words' other forms. This says which, and offers the exact search.
import { byId, element, searchLink } from "./dom.js";

/** The parameters that make a search loose. */
export const loosely = { loose: true, language: navigator.language };

let added = [];

/** The shards of the forms would crowd out those of the words. @param {string} term */
export const isAddedForm = (term) => added.includes(term);

/**
 * @param {string} typed
 * @param {string} [ran] the query that the answer names
 * @param {{isEmpty?: boolean, isExact?: boolean}} [how] nothing matches, and the member asked for no other forms
 */
export function sayForms(typed, ran = typed, { isEmpty = false, isExact = false } = {}) {
  const wordsOf = (query) => query.toLowerCase().normalize("NFD").replace(/[\u0300-\u036f]/g, "").match(/[\p{L}\p{M}]+/gu) ?? [];
  const typedWords = new Set(wordsOf(typed));
  added = wordsOf(ran).filter((word) => !typedWords.has(word));
  const line = byId("forms");
  const either = isEmpty && !typed.includes('"') ? typed.replaceAll(" or ", " OR ") : typed;
  if (line.dataset.shown === either + ran + isExact) return;
  line.dataset.shown = either + ran + isExact;
  if (line.contains(document.activeElement)) byId("summary").focus();
  if (isExact) return line.replaceChildren(element("span", {}, "Exact words only"), searchLink(typed, "Find other forms too"));
  if (either !== typed) return line.replaceChildren(element("span", {}, "For either word: ", searchLink(either, either, { dir: "auto" })));
  if (ran === typed) return line.replaceChildren();
  line.replaceChildren(
    element("span", { title: ran }, "Searched for ", element("bdi", {}, ran)),
    element("a", { href: `#${new URLSearchParams({ posts: typed, exact: true })}` }, "Exact words only"));
}

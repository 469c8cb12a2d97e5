// Offers endings for the word, hashtag or name that is being typed, in a row under the search box.
import { call } from "./api.js";
import { byId, element } from "./dom.js";
import { chosenName } from "./identity.js";

const input = byId("query");
const row = byId("completions");

/** @type {AbortController | undefined} */
let asking;

export function startCompletions() {
  // A phone's keyboard composes each word, so unfinished characters count here.
  input.addEventListener("input", offer);
  input.form.addEventListener("submit", clear);
  input.form.addEventListener("change", ({ target }) => target === input || clear());
  addEventListener("hashchange", () => {
    clear();
    row.hidden = true;
  });
  row.addEventListener("keydown", ({ key }) => key === "Escape" && input.focus());
}

function clear() {
  asking?.abort();
  draw([]);
}

/** Shows what the peer has at once, and then what the network adds. */
async function offer() {
  asking?.abort();
  const { signal } = (asking = new AbortController());
  const q = input.value;
  row.hidden = q === "" || input.form.elements.kind.value === "people"; // people are found by a name's start anyway
  if (row.hidden) return draw([]);
  for (const patient of [false, true]) {
    const query = { q, as: chosenName(), patient };
    const { completions = [] } = await call("GET", "/v1/completions", { query, signal }).catch(() => ({}));
    if (signal.aborted || row.contains(document.activeElement)) return;
    draw(completions);
  }
}

/** @param {string[]} completions whole queries, of which the buttons show the last word */
function draw(completions) {
  if (row.dataset.queries === completions.join()) return;
  row.dataset.queries = completions.join();
  if (row.contains(document.activeElement)) input.focus();
  row.replaceChildren(...completions.map((query) => {
    const button = element("button", { type: "button", dir: "auto" }, query.split(/\s/).at(-1));
    button.addEventListener("click", () => take(query));
    return button;
  }));
  row.scrollLeft = 0;
}

/** @param {string} query */
function take(query) {
  input.value = `${query} `;
  input.focus();
  input.dispatchEvent(new InputEvent("input", { bubbles: true }));
}

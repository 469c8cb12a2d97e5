// Shows the hashtags that are busy now, while nothing is searched for.
import { call } from "./api.js";
import { arrange, byId, element, repeat, searchLink } from "./dom.js";
import { chosenName } from "./identity.js";

// Each look costs the peer a dozen searches.
const lastsMs = 30_000;
const checkEveryMs = 1000;

/** @type {Map<string, HTMLElement>} */
let items = new Map();
let last = { at: -Infinity, as: "" };

export const startTrending = () => repeat(checkEveryMs, look);

async function look() {
  const as = chosenName();
  if (byId("tips").hidden || (as === last.as && performance.now() - last.at < lastsMs)) return;
  last = { at: performance.now(), as };
  const { results, partial } = await call("GET", "/v1/trending", { query: { as } }).catch(() => ({ results: [], partial: true }));
  if (partial && results.length === 0) return; // the last list is the best that is known
  items = new Map(results.map(({ tag }) => [tag, items.get(tag) ?? element("li", {}, searchLink(tag, tag, { dir: "auto" }))]));
  arrange(byId("trends"), [...items.values()], byId("query"));
}

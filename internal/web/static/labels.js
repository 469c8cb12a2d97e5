// Draws what a post's labels mean to a reader. The labels themselves are for apps.
import { element } from "./dom.js";
import { followButton } from "./mutelists.js";

/** @typedef {{id: string, author: string, text: string, labels?: string[]}} Post */

const muteListLabel = "has:mutes";

/** @param {Post} post */
export const isMuteList = ({ labels = [] }) => labels.includes(muteListLabel);

/** The line below a post's text. @param {Post} post @returns {HTMLElement | null} */
export function labelLine(post) {
  if (!isMuteList(post)) return null;
  return element("p", { class: "below" }, "Part of a public list of muted keys.", followButton(post.author));
}

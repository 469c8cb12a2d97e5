// Draws what a post's labels mean to a reader. The labels themselves are for apps.
import { replyTo } from "./compose.js";
import { button, element, searchLink } from "./dom.js";
import { followButton } from "./mutelists.js";

/** @typedef {{id: string, author: string, text: string, labels?: string[], edited?: string}} Post */

const moment = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @param {{labels?: string[]}} post @param {string} name @returns {string | undefined} */
export const labelValue = ({ labels = [] }, name) => labels.find((label) => label.startsWith(`${name}:`))?.slice(name.length + 1);

/** @param {Post} post */
export const isMuteList = ({ text, labels = [] }) => !text && labels.includes("has:mutes");

/** A reply that names no thread has one that this page cannot know. @param {Post} post */
const threadOf = (post) => labelValue(post, "root") ?? (labelValue(post, "reply") ? null : post.id);

/** The labels of a reply, by which its parent, its thread and the parent's author find it. @param {Post} parent */
function replyLabels(parent) {
  const root = threadOf(parent);
  return [`reply:${parent.id}`, ...(root ? [`root:${root}`] : []), `to:${parent.author}`];
}

/** The line below a post's text. @param {Post} post @returns {HTMLElement} */
export function labelLine(post) {
  if (isMuteList(post) && post.labels?.includes("has:withdrawn")) return element("p", { class: "below" }, "Withdrew a public list of muted keys.");
  if (isMuteList(post)) return element("p", { class: "below" }, "Part of a public list of muted keys.", followButton(post.author));
  const link = (name, query, label) => labelValue(post, name) && searchLink(query + labelValue(post, name), label, { class: name });
  const [kind, root] = [labelValue(post, "has"), threadOf(post)];
  return element("p", { class: "below" },
    !post.text && element("span", {}, kind ? `No text; has ${kind}.` : "No text."),
    button("Reply", () => replyTo(post.text, replyLabels(post)), { class: "plain answer" }),
    searchLink(root && root !== post.id ? `thread:${root}/${post.id}` : `thread:${post.id}`, "Thread", { class: "root" }),
    link("reply", "post:", "In reply to"),
    link("quote", "post:", "Quoted post"),
    post.edited && element("span", { class: "edited" }, `Edited ${moment.format(new Date(post.edited))}`));
}

// Draws one result.
import { deletePost } from "./compose.js";
import { button, count, element, isolated, searchLink, setText } from "./dom.js";
import { editPost } from "./edit.js";
import { drawFollowButton, followKeyButton } from "./follows.js";
import { ownerOf } from "./identity.js";
import { isMuteList, labelLine } from "./labels.js";
import { drawMute, mutable, muteButton } from "./mute.js";
import { avatar, nameLabel } from "./names.js";
import { payloadDetails } from "./payload.js";

const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });
const calendar = new Intl.DateTimeFormat(undefined, { dateStyle: "medium" });

/** The id in a query that asks for one post, as the link on a post's time does. */
export const postIn = (query) => query.match(/^post:([\w-]+)$/)?.[1];

export function postCard(post) {
  const stamp = searchLink(`post:${post.id}`, element("time", { datetime: post.time }), { class: "stamp", title: new Date(post.time).toLocaleString() });
  const extras = { payload: isMuteList(post) ? null : post.payload, below: labelLine(post) };
  return renewCard(card(post.author, [stamp, followKeyButton(post.author), muteButton(post.author)], post.text ? linkHashtags(post) : [], extras), post);
}

export function profileCard(profile) {
  const extras = { isKnown: true, payload: profile.payload, below: element("p", { class: "vouched" }) };
  const corner = [followKeyButton(profile.key), muteButton(profile.key)];
  return renewCard(card(profile.key, corner, profile.bio ? isolated(profile.bio) : [], extras), profile);
}

/** Draws what can change while the result stays the same: whose it is, whether it is muted or followed, and whether it is of today. */
export function renewCard(card, result) {
  const stamp = card.querySelector("time");
  if (stamp) {
    const time = new Date(result.time);
    setText(stamp, (time.toDateString() === new Date().toDateString() ? clock : calendar).format(time));
  }
  const [follow, vouched] = [card.querySelector(".follow-key"), card.querySelector(".vouched")];
  if (follow) drawFollowButton(follow, card.dataset.author);
  if (vouched) setText(vouched, result.followed_by ? `Followed by ${count(result.followed_by, "person", "people")} whom you follow` : "");
  if (!result.isMuted) drawAction(card, result);
  return drawMute(card);
}

function drawAction(card, result) {
  const { author } = card.dataset;
  const owner = ownerOf(author);
  if (card.dataset.owner === owner?.name) return;
  const before = card.querySelector(".corner").lastElementChild;
  if (before.contains(document.activeElement)) card.focus({ preventScroll: true });
  if (owner) {
    card.querySelector(".follow-key")?.remove();
    card.dataset.owner = owner.name;
    before.replaceWith(result.id ? ownActions(result, owner) : element("span", { class: "badge" }, "you"));
  } else {
    delete card.dataset.owner;
    before.replaceWith(followKeyButton(author), muteButton(author));
  }
}

function ownActions(post, owner) {
  const edit = post.text && button("Edit", () => editPost(post, owner), { class: "plain edit" });
  return element("span", {}, edit, button("Delete", () => deletePost(post, owner), { class: "plain delete" }));
}

/** Stands for a person whom an answer leaves out because they are muted. */
export const mutedCard = ({ key }) => card(key, [muteButton(key)], []);

function card(key, corner, text, { isKnown, payload, below } = {}) {
  return mutable(key, element("li", { tabindex: -1 },
    avatar(key),
    nameLabel(key, { isKnown }),
    element("span", { class: "corner" }, element("span", { class: "badge muted-badge" }, "muted"), ...corner),
    text.length > 0 && element("p", { class: "text", dir: "auto" }, ...text),
    payloadDetails(payload),
    below));
}

/** The peer says where the hashtags are, so that a link is always one that finds its post. */
function linkHashtags({ text, hashtags = [] }) {
  const characters = [...text];
  const cuts = [0, ...hashtags.flatMap(({ start, end }) => [start, end])];
  return cuts.flatMap((cut, i) => {
    const part = characters.slice(cut, cuts[i + 1]).join("");
    return i % 2 ? searchLink(part, part, { dir: "auto" }) : isolated(part);
  });
}

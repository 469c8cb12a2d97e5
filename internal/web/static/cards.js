// Draws one result.
import { deletePost } from "./compose.js";
import { button, element } from "./dom.js";
import { ownerOf } from "./identity.js";
import { mute } from "./mute.js";
import { avatar, nameLabel, remember } from "./names.js";

const hashtag = /((?<![\p{L}\p{M}\p{N}_])#[\p{L}\p{M}\p{N}_]+)/u;
const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });
const calendar = new Intl.DateTimeFormat(undefined, { dateStyle: "medium" });

export function postCard(post, onDeleted) {
  const time = new Date(post.time);
  const isToday = time.toDateString() === new Date().toDateString();
  const stamp = element("time", { datetime: post.time, title: time.toLocaleString() }, (isToday ? clock : calendar).format(time));
  const owner = ownerOf(post.author);
  const action = owner
    ? button("Delete", () => deletePost(post, owner, onDeleted), { class: "plain delete" })
    : muteButton(post.author);
  return card(post.author, [stamp, action], linkHashtags(post.text));
}

export function profileCard(profile) {
  remember(profile.key, profile);
  const action = ownerOf(profile.key) ? element("span", { class: "badge" }, "you") : muteButton(profile.key);
  return card(profile.key, [action], profile.bio ? [profile.bio] : []);
}

const muteButton = (key) => button("Mute", () => mute(key), { class: "plain mute" });

function card(key, corner, text) {
  return element("li", { tabindex: -1 },
    avatar(key),
    nameLabel(key),
    element("span", { class: "corner" }, ...corner),
    text.length > 0 && element("p", { class: "text", dir: "auto" }, ...text));
}

function linkHashtags(text) {
  // Splitting on a group leaves the hashtags at the odd places.
  return text.split(hashtag).map((part, i) =>
    (i % 2 ? element("a", { dir: "auto", href: `#${new URLSearchParams({ posts: part })}` }, part) : part));
}

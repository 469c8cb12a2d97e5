// Draws one result.
import { deletePost } from "./compose.js";
import { button, element } from "./dom.js";
import { ownerOf } from "./identity.js";
import { mutable, muteButton } from "./mute.js";
import { avatar, nameLabel } from "./names.js";
import { payloadDetails } from "./payload.js";

const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });
const calendar = new Intl.DateTimeFormat(undefined, { dateStyle: "medium" });

/** The id in a query that asks for one post, as the link on a post's time does. */
export const postIn = (query) => query.match(/^post:([\w-]+)$/)?.[1];

export function postCard(post) {
  const time = new Date(post.time);
  const isToday = time.toDateString() === new Date().toDateString();
  const stamp = element("a", { class: "stamp", href: `#${new URLSearchParams({ posts: `post:${post.id}` })}`, title: time.toLocaleString() },
    element("time", { datetime: post.time }, (isToday ? clock : calendar).format(time)));
  const owner = ownerOf(post.author);
  const action = owner ? button("Delete", () => deletePost(post, owner), { class: "plain delete" }) : muteButton(post.author);
  return card(post.author, [stamp, action], linkHashtags(post), { payload: post.payload });
}

export function profileCard(profile) {
  const action = ownerOf(profile.key) ? element("span", { class: "badge" }, "you") : muteButton(profile.key);
  return card(profile.key, [action], profile.bio ? [profile.bio] : [], { isKnown: true, payload: profile.payload });
}

/** Stands for a person whom an answer leaves out because they are muted. */
export const mutedCard = ({ key }) => card(key, [muteButton(key)], []);

function card(key, corner, text, { isKnown, payload } = {}) {
  return mutable(key, element("li", { tabindex: -1 },
    avatar(key),
    nameLabel(key, { isKnown }),
    element("span", { class: "corner" }, element("span", { class: "badge muted-badge" }, "muted"), ...corner),
    text.length > 0 && element("p", { class: "text", dir: "auto" }, ...text),
    payloadDetails(payload)));
}

/** The peer says where the hashtags are, so that a link is always one that finds its post. */
function linkHashtags({ text, hashtags = [] }) {
  const characters = [...text];
  const cuts = [0, ...hashtags.flatMap(({ start, end }) => [start, end])];
  return cuts.map((cut, i) => {
    const part = characters.slice(cut, cuts[i + 1]).join("");
    return i % 2 ? element("a", { dir: "auto", href: `#${new URLSearchParams({ posts: part })}` }, part) : part;
  });
}

// Draws the peers of a local network. They stand in ring order but evenly spaced, since true
// positions bunch up and would hide each other.
import { byId, setText, shape } from "./dom.js";

const radius = 142;
const longestBar = 40;
const largestDot = 13;
const maxTerms = 5;
const maxTermChars = 14;
// Bars are on a fixed log scale, so that an idle network looks idle.
const [leastBits, mostBits] = [1e3, 5e6];

const links = shape("g");
const terms = shape("g", { class: "terms" });
const dots = shape("g");
const drawn = new Map(); // by index. Elements are kept between drawings, or they would lose the focus.

export const peerName = ({ index }) => (index === 0 ? "Your peer" : `Peer ${index}`);

export function startRing() {
  byId("ring").append(shape("circle", { class: "track", r: radius }), links, terms, dots);
}

export function drawRing({ peers, shards, chosen, onChoose }) {
  const ordered = peers.toSorted((a, b) => a.position - b.position);
  const size = Math.min(largestDot, (Math.PI * radius) / peers.length - 0.2);
  const angles = new Map(ordered.map((peer, i) => [peer, (2 * Math.PI * i) / peers.length]));
  const point = (peer, distance) => [distance * Math.sin(angles.get(peer)), -distance * Math.cos(angles.get(peer))];
  const answered = new Set(shards.flatMap(({ responders }) => responders));

  for (const peer of ordered) {
    const { group, bar, dot, label } = drawn.get(peer.index) ?? addPeer(peer, onChoose);
    const [x, y] = point(peer, radius);
    const foot = radius + size + 4;
    const share = Math.log(Math.max(leastBits, peer.upload_bits_per_second) / leastBits) / Math.log(mostBits / leastBits);
    group.setAttribute("class", `peer ${peer.state}${answered.has(peer.peer) ? " answered" : ""}${peer.ready ? "" : " unready"}`);
    group.ariaLabel = `${peerName(peer)}, ${peer.state}${answered.has(peer.peer) ? ", answered" : ""}`;
    group.ariaPressed = peer.index === chosen;
    setAttributes(bar, { d: `M${point(peer, foot)} L${point(peer, foot + Math.min(1, share) * longestBar)}`, "stroke-width": size * 0.7 });
    setAttributes(dot, { cx: x, cy: y, r: size });
    setAttributes(label, { x, y, "font-size": size * 0.82 });
  }

  const [own] = peers;
  links.replaceChildren(...peers
    .filter((peer) => peer !== own && answered.has(peer.peer))
    .map((peer) => shape("path", { class: "link", d: `M${point(own, radius)} Q0,0 ${point(peer, radius)}` })));
  drawTerms(shards.length > maxTerms ? [...shards.slice(0, maxTerms), { term: `and ${shards.length - maxTerms} more`, state: "skipped" }] : shards);
}

function addPeer(peer, onChoose) {
  const parts = { bar: shape("path", { class: "bar" }), dot: shape("circle"), label: shape("text") };
  setText(parts.label, peer.index === 0 ? "you" : String(peer.index));
  parts.group = shape("g", {
    role: "button",
    tabindex: 0,
    "data-index": peer.index,
    onclick: () => onChoose(peer.index),
    onkeydown: (event) => {
      if (event.key !== "Enter" && event.key !== " ") return;
      event.preventDefault();
      onChoose(peer.index);
      byId("peer-controls").querySelector("button:not([hidden])").focus();
    },
  }, parts.bar, parts.dot, parts.label);
  dots.append(parts.group);
  drawn.set(peer.index, parts);
  return parts;
}

function drawTerms(shards) {
  const lineHeight = 22;
  terms.replaceChildren(...shards.map(({ term, state }, i) => {
    const characters = [...term];
    const short = characters.length > maxTermChars ? `${characters.slice(0, maxTermChars).join("")}…` : term;
    return shape("text", { class: state, y: (i - (shards.length - 1) / 2) * lineHeight }, state === "missing" ? `${short} (missing)` : short);
  }));
}

function setAttributes(node, attributes) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
}

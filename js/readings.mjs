// Reads a post in each of the ways in which it is indexed, as internal/data/text does in reread.go and versioned.go.
import { decomposed, fold, letter, read } from "./words.mjs";

/** @typedef {import("./words.mjs").Reading} Reading */
/** @typedef {{first: Reading, unversioned: () => Reading, second: () => Reading}} Readings few posts need the others */

export const arabic = "[\\u0620-\\u06d5]";

export const contractions = `ain't aren't can't couldn't daren't didn't doesn't don't hadn't hasn't haven't isn't mightn't
  mustn't needn't oughtn't shan't shouldn't wasn't weren't won't wouldn't could've should've would've might've must've
  i'm i've you're you've you'll you'd he's he'd she's it's it'll it'd we've they're they've they'll they'd
  that's that'll there's here's what's where's who's how's let's y'all c'est j'ai`.split(/\s+/);

/** Without its apostrophe each of these is another common word. */
export const falseContractions = "we'll we're we'd he'll she'll she'd i'll i'd who're".split(" ");

/** Covers ﷺ and ﷼, ℡ and ㎞, ½ and ². @type {(char: string) => boolean} */
export const standsForWords = (char) =>
  /[²-¾\u2070-\u218f\u2460-\u24b5\u3250-\u33ff\ufdf0-\ufdfc]/.test(char) && decomposed(char) !== char;

const halfSpace = new RegExp(`(?<=${arabic})\\u200c`, "g");

/** @type {(post: string) => string} */
const withWordsParted = (post) =>
  post.replace(halfSpace, " $& ").replace(/./gu, (char) => (standsForWords(char) ? ` ${char} ` : char));

/** @type {(reading: Reading, texts: string[]) => string} */
const rewritten = ({ chars, tokens }, texts) => texts.join("") + chars.slice(tokens.at(-1)?.end).join("");

/** @type {(folded: string) => string} */
function withoutApostrophes(folded) {
  const reading = read(folded);
  /** @type {{gap: string, text: string}[]} */
  const words = [];
  reading.tokens.forEach(({ gap, text, kind }, i) => {
    const isJoined = gap === "'" && kind === letter && reading.tokens[i - 1]?.kind === letter;
    if (isJoined) words[words.length - 1].text += gap + text;
    else words.push({ gap, text });
  });
  /** A word such as "won't" is one token, and keeps its apostrophe too. @param {string} text */
  const stays = (text) => [...contractions, ...falseContractions].includes(text) || read(text).tokens.length < 2;
  return rewritten(reading, words.map(({ gap, text }) => gap + (stays(text) ? text : text.replaceAll("'", ""))));
}

/** @type {(folded: string) => string} */
const withThousandsJoined = (folded) =>
  folded.replace(
    /(^|[^0-9a-z.,:/])([1-9]\d{0,2}(?:[ ٬]\d{3})+)\b/gu,
    (_, before, number) => before + number.replace(/\D/g, ""),
  );

/** @type {(folded: string) => string} */
function withoutClitics(folded) {
  const reading = read(folded);
  /** @param {string} word */
  const bare = (word) =>
    word.replace(/^(?:((?:وب|[وبكف])ال|و?لل)(?=..)|و(?=...))/u, (_, beforeArticle) => (beforeArticle ? "ال" : ""));
  return rewritten(reading, reading.tokens.map(({ gap, text }) => gap + bare(text)));
}

/** "#web3.0" becomes "#web3". A bare number is left whole. @type {(reading: Reading) => string} */
function withoutVersions({ chars, tokens }) {
  const short = [...chars];
  for (const { tag, tagEnd } of tokens) {
    const [, name, version] = tag.match(/^#(.*?\d)([.,]\d.*)/u) ?? [];
    if (name && /\D/.test(name)) short.fill(" ", tagEnd - [...version].length, tagEnd);
  }
  return short.join("");
}

/** @type {(post: string) => Readings} */
export function readingsOf(post) {
  const first = read(fold(post));
  const second = () => read(withoutClitics(withThousandsJoined(withoutApostrophes(fold(withWordsParted(post))))));
  return { first, unversioned: () => read(withoutVersions(first)), second };
}

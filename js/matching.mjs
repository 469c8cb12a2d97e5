// Tells a result that cannot match its query. A peer's rules for words take Unicode tables, so these are looser:
// whatever a peer finds must pass. docs/gateway.md says what they let through.
import { maybe, no, parseQuery, signOf, yes } from "./query.mjs";

/** @typedef {{author: string, time: string, text: string, labels: string[]}} Content */
/** @typedef {(post: Content & {letters: string}) => number} Test gives no, maybe or yes */

/** These are searched as other letters, though Unicode gives them no decomposition. */
const respellings = "ßss æae œoe øo ıi łl đd ħh ɓb ɗd ƙk ƴy ςσ ٱا کك یي ىي ةه ـ ʼ ʻ";
const respelled = new Map(respellings.split(" ").map((pair) => [pair[0], pair.slice(1)]));

/** @type {(digit: string) => string} */
function valueOf(digit) {
  let below = 0; // every script has its digits in a row
  while (/\p{Nd}/u.test(String.fromCodePoint(Number(digit.codePointAt(0)) - below - 1))) below++;
  return String(below % 10);
}

/** @type {(char: string) => string} */
const folded = (char) =>
  char
    .normalize("NFKD")
    .toLowerCase()
    .replace(/\p{Nd}/gu, valueOf)
    .replace(/[ァ-ヶヽヾ]/g, (kana) => String.fromCharCode(kana.charCodeAt(0) - 0x60))
    .replace(/./gu, (letter) => respelled.get(letter) ?? letter)
    .replace(/[^\p{L}\p{N}\p{Extended_Pictographic}\p{Regional_Indicator}]/gu, "");

/**
 * Returns the letters, digits and emoji of a text, with a space wherever a word might end.
 * @param {string} text
 */
const lettersOf = (text) =>
  text
    .toLowerCase()
    .replace(/[^a-z0-9]/gu, (char) => ` ${[...folded(char)].join(" ")} `)
    .replace(/ +/g, " ");

/** @type {(text: string) => string} */
const plain = (text) => lettersOf(text).replaceAll(" ", "");

/** @type {(typed: string) => RegExp[]} */
function wordsOf(typed) {
  // A link is also found without its scheme, "www." and trackers.
  const core = typed
    .replaceAll("™", " ™ ") // a word of its own
    .normalize("NFKC")
    .replace(/^.*?:\/\//, "")
    .replace(/^\W*www\./i, "")
    .replace(/(?<=\..*)[/?].*/, "");
  return core
    .split(/[\s\p{Cc}",،、。፡—]|(\p{Extended_Pictographic})/u)
    .filter(Boolean)
    .map(patternOf);
}

/** @type {(word: string) => RegExp} */
function patternOf(word) {
  const stem = plain(word).replace(/^ال/, ""); // the Arabic article merges with a preposition
  const pattern = [...stem]
    .join(" ?")
    .replace(/^(?=[a-z])/, "(?<![a-z])")
    .replace(/(?<=[a-z])$/, "(?![a-z])");
  return new RegExp(pattern, "u");
}

/** A peer may take one of these for a gap in a phrase, though it folds to letters here. */
const mayBeAGap = /(?!\p{ASCII})[\p{S}\p{N}\p{Extended_Pictographic}]/u;

/**
 * Only a word, hashtag or phrase in ASCII can be known to be there, or to be out of order.
 * @type {(typed: string) => Test}
 */
function hasWords(typed) {
  const words = (typed.startsWith('"') ? typed.split(/[\s\p{Cc}"]+/u) : [typed]).flatMap(wordsOf);
  const [, word, phrase] = typed.toLowerCase().match(/^(?:(#?[a-z][a-z0-9]*)|"([a-z]+(?: [a-z]+)*)")$/) ?? [];
  const spelled = word ?? phrase?.replaceAll(" ", "[.,!?:;]* +#?");
  const surely = spelled && new RegExp(`(?<=^|[ \\n])[("#]?${spelled}[.,!?:;)"]*(?=[ \\n]|$)`, "i");
  const joined = plain(typed);
  /** @param {string} text */
  const hasTag = (text) => text.split(/[#＃﹟]/).some((rest, i) => i > 0 && plain(rest).startsWith(joined));
  return ({ text, letters }) => {
    if (!words.every((pattern) => pattern.test(letters)) || (word?.startsWith("#") && !hasTag(text))) return no;
    if (phrase && !mayBeAGap.test(text) && !letters.replaceAll(" ", "").includes(joined)) return no;
    return surely && surely.test(text) ? yes : maybe;
  };
}

/** @type {(label: string) => Test} */
function hasLabel(label) {
  /** @param {string} own */
  const mayBeIt = (own) => [own, own.split("-")[0]].some((form) => form.toLowerCase() === label.toLowerCase());
  return ({ labels }) => (labels.includes(label) ? yes : labels.some(mayBeIt) ? maybe : no);
}

/** A peer reads a piece once more when it is folded, and these can then make syntax. */
const mayHideSyntax = /^[-"].*(?<!")$|^-|\u200b/;

/** @type {(typed: string, me: string | undefined) => Test} */
function testOf(typed, me) {
  const signs = [...typed].map(signOf).join("");
  if ([typed, signs].some((form) => mayHideSyntax.test(form))) return () => maybe;
  const [filter, name, value] =
    signs
      .replace(/,+$/, "")
      .normalize("NFKD")
      .replace(/\p{M}/gu, "")
      .toLowerCase()
      .match(/^(\w+):(.+)/) ?? [];
  const key = value === "me" ? me : value;
  switch (name) {
    case "from":
      return /^(me|[0-9a-f]{64})$/.test(value) ? ({ author }) => (author === key ? yes : no) : () => maybe;
    case "to":
      return hasLabel(`to:${key}`);
    case "lang":
    case "has":
      return hasLabel(String(filter));
    case "reply":
    case "root":
    case "quote":
      return /^\w+:AA.{9}/.test(typed) ? hasLabel(signs.replace(/,+$/, "")) : hasWords(typed);
    case "since":
    case "after":
      return ({ time }) => (Date.parse(time) < Date.parse(value) ? no : maybe);
    case "until":
    case "before":
      return ({ time }) => (Date.parse(time) > Date.parse(value) ? no : maybe);
    default:
      return hasWords(typed);
  }
}

/**
 * Returns a test of whether a post may match a query.
 * @param {string} query
 * @param {string} [me] the key that from:me and to:me stand for
 * @returns {(post: Content) => boolean}
 */
export function matcher(query, me) {
  const test = parseQuery(query, (typed) => testOf(typed, me));
  return (post) => test({ ...post, letters: lettersOf(post.text) }) !== no;
}

/** @type {(query: string, profile: {username: string, display_name: string}) => boolean} */
export function mayBeNamed(query, { username, display_name }) {
  const names = plain(`${username} ${display_name}`);
  return query.split(/[\s\p{P}]+/u).every((part) => names.includes(plain(part)));
}

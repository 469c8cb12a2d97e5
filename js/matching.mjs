// Tells a result that cannot match its query. A peer also finds other spellings of a word, so these rules are looser:
// whatever a peer finds must pass. docs/build/gateway.md says what they let through.
import { maybe, no, parseQuery, signOf, yes } from "./query.mjs";
import { fold, hasWhole, read, respell, surelyHas, wordsIn } from "./words.mjs";

/** @typedef {{author: string, time: string, text: string, labels: string[]}} Content */
/** @typedef {Map<string, {keys: string[], areAll: boolean}>} Bearers by folded username */
/** @typedef {import("./words.mjs").Reading} Reading */
/** @typedef {{letters: string, reading: Reading, spaced: Set<string>, bearers: Bearers, isNegated?: boolean}} Facts */
/** @typedef {(post: Content & Facts) => number} Test gives no, maybe or yes */

/** A word may end in either of two Arabic letters. */
const twins = new Map(["ىي", "ةه", "ـ"].map((pair) => [pair[0], pair.slice(1)]));

/** @type {(char: string) => string} */
const folded = (char) =>
  char
    .replace(/\p{Default_Ignorable_Code_Point}/u, "")
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[ァ-ヶヽヾ]/g, (kana) => String.fromCharCode(kana.charCodeAt(0) - 0x60))
    .replace(/./gu, (letter) => twins.get(letter) ?? respell(letter))
    .replace(/[^\p{L}\p{N}\p{Extended_Pictographic}\p{Regional_Indicator}]/gu, "");

/**
 * Returns the letters, digits and emoji of a text, with a space wherever a word might end.
 * @param {string} text
 */
const lettersOf = (text) =>
  text
    .replaceAll("\u212a", " k ") // the kelvin sign
    .toLowerCase()
    .replace(/[^a-z0-9]/gu, (char) => ` ${[...folded(char)].join(" ")} `)
    .replace(/ +/g, " ");

/** @type {(text: string) => string} */
const plain = (text) => lettersOf(text).replaceAll(" ", "");

/** @type {(typed: string) => RegExp[]} */
function wordsOf(typed) {
  // A link is also found without its scheme, "www." and trackers.
  const core = typed
    .replace(/[™℠№]|[0-9#*]\ufe0f?\u20e3/gu, " $& ") // each is a word of its own
    .normalize("NFKC")
    .replace(/^.*?:\/\//, "")
    .replace(/^\W*www\./i, "")
    .replace(/(?<=\..*)[/?].*/, "");
  return core
    .split(/[\s\p{Cc}",،、。፡—]|(\p{Extended_Pictographic}|(?:(?=\p{L})\p{Script=Arabic})+)/u)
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

/** A peer may add Arabic prefixes to a word, or take them off. */
const withoutPrefixLetters = (/** @type {string} */ letters) => letters.replace(/[ وبكفال]/g, "");

/** Words with signs that no other spelling lacks, as in @ana, $cat, c++ and example.org. */
const signedWord = /^(?!.*(?:www\.|\p{Script=Arabic}))(?:[@$]\p{Ll}+|\p{Ll}+(?:\++|#|(?:\.\p{Ll}+)+))$/u;

/** @type {(typed: string) => Test} */
function hasWords(typed) {
  const isQuoted = typed.startsWith('"');
  const words = (isQuoted ? typed.split(/[\s\p{Cc}"]+/u) : [typed]).flatMap(wordsOf);
  const [wanted, joined] = [read(isQuoted ? typed.slice(1, -1) : typed), plain(typed)];
  const [isTag, isPhrase] = [/^#\p{L}[\p{L}\p{M}\d]*$/u.test(typed), /^"[\p{L}\p{M}\d '-]+"$/u.test(typed)];
  const isOneClause = !(isQuoted ? /"/ : /[ "]/).test(wanted.folded);
  /** @param {string} text */
  const hasTag = (text) => text.split(/[#＃﹟]/).some((rest, i) => i > 0 && plain(rest).startsWith(joined));
  const isWholeIn = hasWhole(typed);
  return ({ text, letters, reading, spaced }) => {
    if (!words.every((pattern) => pattern.test(letters)) || !isWholeIn(spaced) || (isTag && !hasTag(text))) return no;
    const isInOrder = mayBeAGap.test(text) || withoutPrefixLetters(letters).includes(withoutPrefixLetters(joined));
    if (isPhrase && !isInOrder) return no;
    if (signedWord.test(wanted.folded) && !reading.folded.replaceAll("'", "").includes(wanted.folded)) return no;
    return isOneClause && surelyHas(reading, wanted) ? yes : maybe;
  };
}

/**
 * An author who may or may not bear the name gets the verdict that leaves the post out.
 * @type {(name: string) => Test}
 */
const isBy =
  (name) =>
  ({ author, bearers, isNegated }) => {
    const found = bearers.get(name);
    return found?.keys.includes(author) || (isNegated && !found?.areAll) ? yes : no;
  };

/** @type {(label: string) => Test} */
function hasLabel(label) {
  /** @param {string} own */
  const mayBeIt = (own) => [own, own.split("-")[0]].some((form) => form.toLowerCase() === label.toLowerCase());
  return ({ labels }) => (labels.includes(label) ? yes : labels.some(mayBeIt) ? maybe : no);
}

/** A peer reads a piece once more when it is folded, and these can then make syntax. */
const mayHideSyntax = /^[-"].*(?<!")$|^-|\u200b|^[#@]?ـ/;

/** @type {(typed: string, me: string | undefined, names: Set<string>) => Test} */
function testOf(typed, me, names) {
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
    case "from": {
      if (/^(me|[0-9a-f]{64})$/.test(value)) return ({ author }) => (author === key ? yes : no);
      const username = fold(typed).replace(/^ *from:@?|[, ]+$/g, "");
      names.add(username);
      return isBy(username);
    }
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
 * Returns a test of whether a post may match a query, with the usernames whose bearers it needs.
 * @param {string} query
 * @param {string} [me] the key that from:me and to:me stand for
 */
export function matcher(query, me) {
  /** @type {Set<string>} */
  const names = new Set();
  const test = parseQuery(query, (typed) => testOf(typed, me, names));
  /** @type {(post: Content, bearers?: Bearers) => boolean} */
  const matches = (post, bearers = new Map()) => {
    const { text } = post;
    return test({ ...post, letters: lettersOf(text), reading: read(text), spaced: wordsIn(text), bearers }) !== no;
  };
  return Object.assign(matches, { names: [...names] });
}

/** @type {(query: string, profile: {username: string, display_name: string}) => boolean} */
export function mayBeNamed(query, { username, display_name }) {
  const names = plain(`${username} ${display_name}`);
  return query.split(/[\s\p{Cc}\u200b\p{P}]+/u).every((part) => names.includes(plain(part)));
}

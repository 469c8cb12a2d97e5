// Tells whether a post matches a query, by the rules of internal/data/text.
import { hasLink, linkSpellings } from "./links.mjs";
import { clauseOf, isExcludedIn, isRequiredIn } from "./patterns.mjs";
import { maybe, no, parseQuery, yes } from "./query.mjs";
import { readingsOf } from "./readings.mjs";
import { inOneSpelling, unfoldedSpelling } from "./spellings.mjs";
import { fold, read } from "./words.mjs";

/** @typedef {{author: string, time: string, text: string, labels: string[]}} Content */
/** @typedef {Map<string, {keys: string[], areAll: boolean}>} Bearers by folded username */
/** @typedef {{readings: import("./readings.mjs").Readings, bearers: Bearers, isNegated?: boolean}} Facts */
/** @typedef {(post: Content & Facts) => number} Test gives no, maybe or yes */

/** Stands for from:following among usernames, none of which has a space. */
export const following = " following";

/** @type {(holds: boolean) => number} */
const verdict = (holds) => (holds ? yes : no);

/** @type {(typed: string) => Test} */
function hasWords(typed) {
  const clause = clauseOf(typed);
  if (!clause) return () => maybe;
  const isExcluded = isExcludedIn(clause);
  const others = unfoldedSpelling(typed) === typed ? linkSpellings(typed) : [unfoldedSpelling(typed)];
  const spellings = [clause, ...others.flatMap((other) => clauseOf(other) ?? [])].map(isRequiredIn);
  return ({ readings, isNegated }) => verdict(isNegated ? isExcluded(readings) : spellings.some((is) => is(readings)));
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

/**
 * Case counts only in an id, and lang:pt-BR is also lang:pt.
 * @type {(label: string) => string[]}
 */
function formsOf(label) {
  const lower = label.toLowerCase();
  return /^(?:reply|root|quote):/.test(label) ? [label] : [lower, lower.replace(/^(lang:[^-]*)-.*/, "$1")];
}

/** @type {(label: string) => Test} */
const hasLabel =
  (label) =>
  ({ labels, readings }) =>
    verdict(labels.flatMap(formsOf).includes(label) || (label === "has:link" && hasLink(readings.first)));

/** @type {(typed: string, me: string | undefined, names: Set<string>) => Test} */
function testOf(typed, me, names) {
  const [, name, value] = fold(typed).match(/^(\w+):(.+)/) ?? [];
  const key = value === "me" ? me : value;
  switch (name) {
    case "from": {
      if (/^(me|[0-9a-f]{64})$/.test(value)) return ({ author }) => (author === key ? yes : no);
      const username = value === "following" ? following : value.replace(/^@/, "");
      names.add(username);
      return isBy(username);
    }
    case "to":
      return hasLabel(`to:${key}`);
    case "lang":
    case "has":
      return hasLabel(`${name}:${value}`);
    case "reply":
    case "root":
    case "quote":
      return /^[^:]+:AA.{9}/.test(typed) ? hasLabel(typed.replace(/^[^:]+/, name)) : hasWords(typed);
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
  const matches = (post, bearers = new Map()) => test({ ...post, readings: readingsOf(post.text), bearers }) !== no;
  return Object.assign(matches, { names: [...names] });
}

/** What a word loses when it is loosened, as in internal/data/text/loose.go. */
const signs = "['‘’¿¡[{「『.;:!?\\]}」』…、。，．！？；：،؛؟।]";
const punctuation = new RegExp(`^${signs}$`, "u");

const word = "[\\p{L}\\p{M}]+(?:-\\p{L}[\\p{L}\\p{M}]*)*";
const forms = new RegExp(`^\\((${word}) OR (${word}(?: OR ${word})*)\\)`, "u");
const parts = new RegExp(`(?=\\p{L})${word}|[^]`, "gu");
const listed = `${signs}*${word}${signs}*`;
/** Words with commas between them, which are one side of an OR. */
const list = new RegExp(`(?<![^ (])(${listed}(?:,${listed})+,*)(?![^ )])`, "u");

/**
 * The module has no stemmer. It takes for a form whatever begins as the word does, and is about as long.
 * @type {(word: string) => (form: string) => boolean}
 */
const isFormOf = (word) => (form) => {
  const [a, b] = [word, form].map((spelled) => fold(spelled).replace(/^(.)y/u, "$1i")); // dying is of die
  return b.length <= a.length + 8 && b.startsWith(a.slice(0, Math.max(2, a.length - 6)));
};

/**
 * Returns what follows a loosening of some typed text, with which rest must begin.
 * @type {(rest: string, typed: string) => string | undefined}
 */
function afterLoosening(rest, typed) {
  let isAfterGroup = false;
  for (const part of typed.match(parts) ?? []) {
    const [group, first, others] = rest.match(forms) ?? [];
    const isLoosened = group !== undefined && first === part && others.split(" OR ").every(isFormOf(first));
    if (isLoosened) rest = rest.slice(group.length);
    else if (rest.startsWith(part)) rest = rest.slice(part.length);
    else if (!punctuation.test(part) || !(group || isAfterGroup)) return undefined;
    isAfterGroup = isLoosened || (isAfterGroup && punctuation.test(part));
  }
  return rest;
}

/**
 * Reports whether a query is the typed one, but for some words that have become "(word OR its OR forms)", and some
 * lists of words that have got parentheses.
 * @type {(loose: unknown, typed: string) => boolean}
 */
export function isLoosening(loose, typed) {
  let rest = typeof loose === "string" ? loose : undefined;
  for (const [i, text] of typed.split(list).entries()) {
    if (rest === undefined) return false;
    /** @type {string | undefined} */
    const grouped = i % 2 === 1 && rest.startsWith("(") ? afterLoosening(rest.slice(1), text) : undefined;
    rest = grouped?.startsWith(")") ? grouped.slice(1) : afterLoosening(rest, text);
  }
  return rest === "";
}

/**
 * A name without its spaces and punctuation, in one of its spellings.
 * @type {(name: string) => string}
 */
const plain = (name) =>
  read(inOneSpelling(fold(name)))
    .tokens.map(({ text }) => text.replace(/[_.,']/g, ""))
    .join("");

const initials = [..."ㄱㄲㄴㄷㄸㄹㅁㅂㅃㅅㅆㅇㅈㅉㅊㅋㅌㅍㅎ"];
const vowels = "ㅏ ㅐ ㅑ ㅒ ㅓ ㅔ ㅕ ㅖ ㅗ ㅗㅏ ㅗㅐ ㅗㅣ ㅛ ㅜ ㅜㅓ ㅜㅔ ㅜㅣ ㅠ ㅡ ㅡㅣ ㅣ".split(" ");
const finals = " ㄱ ㄲ ㄱㅅ ㄴ ㄴㅈ ㄴㅎ ㄷ ㄹ ㄹㄱ ㄹㅁ ㄹㅂ ㄹㅅ ㄹㅌ ㄹㅍ ㄹㅎ ㅁ ㅂ ㅂㅅ ㅅ ㅆ ㅇ ㅈ ㅊ ㅋ ㅌ ㅍ ㅎ".split(" ");

/**
 * Spells out Korean syllables, since a query may end in half of one.
 * @type {(name: string) => string}
 */
const keystrokes = (name) =>
  name.replace(/[가-힣]/g, (syllable) => {
    const n = syllable.charCodeAt(0) - "가".charCodeAt(0);
    const open = Math.floor(n / finals.length);
    return initials[Math.floor(open / vowels.length)] + vowels[open % vowels.length] + finals[n % finals.length];
  });

/** @type {(query: string, profile: {key: string, username: string, display_name: string}) => boolean} */
export function mayBeNamed(query, { key, username, display_name }) {
  const bare = query.toLowerCase().replace(/^[\s@[\]]+|[\s@[\]]+$/g, "");
  const [start] = bare.match(/^[\da-f]{64}$|(?<=^|[\s[])[\da-f]{4}(?:-[\da-f]{4}){3}$/) ?? [];
  if (start) return key.startsWith(start.replaceAll("-", ""));
  const names = keystrokes(plain(`${username} ${display_name}`));
  return query.split(/[\s\p{Cc}\u200b\p{P}]+/u).every((part) => names.includes(keystrokes(plain(part))));
}

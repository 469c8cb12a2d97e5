// Folds a text and cuts it into words, as internal/data/text does in fold.go, scan.go and hashtags.go.
import { classRanges } from "./classes.mjs";

/** The classes of characters, which are frozen at Unicode 15.0 whatever the runtime has. */
const [, space, invisible, letter, digit, unspaced, mark, accent, symbol] = Array(9).keys();
export { letter, symbol, unspaced };
const [classBits, classMask, unassignedBit] = [8, 0x7f, 0x80];

/** @type {(char: string) => number} */
const codeOf = (char) => Number(char.codePointAt(0));

/** @type {Map<string, number>} */
const ranges = new Map();

/** @type {(char: string) => number} */
function rangeOf(char) {
  const code = codeOf(char);
  if (!ranges.has(char)) ranges.set(char, Number(classRanges.findLast((range) => range >> classBits <= code)));
  return Number(ranges.get(char));
}

/** The end of a text reads as a space. @type {(char?: string) => number} */
export const classOf = (char = " ") => rangeOf(char) & classMask;

/** @type {(char: string) => boolean} */
export const isKnown = (char) => (rangeOf(char) & unassignedBit) === 0;

/** Returns a character's compatibility decomposition, unless that would harm it. @type {(char: string) => string} */
export const decomposed = (char) => (!isKnown(char) || /[™℠№´‼⁉，ㄱ-ㆎ]/.test(char) ? char : char.normalize("NFKD"));

/** The characters before each = are searched as those after it, though Unicode gives them no decomposition. */
const respellings =
  "ß=ss|æ=ae|œ=oe|ø=o|ı=i|ł=l|đɗ=d|ħ=h|ɓ=b|ƙ=k|ƴ=y|ς=σ|ٱ=ا|ک=ك|ی=ي|" +
  `’‘ʼʻ´׳='|“”„‟«»״="|‐‒–−־=-|٫=.|—。፡、，،= `;
const respelled = new Map(
  respellings.split("|").flatMap((rule) => [...rule.split("=")[0]].map((char) => [char, rule.split("=")[1]])),
);

const [keycap, zeroWidthSpace, joiner] = ["\u20e3", "\u200b", "\u200d"];
const emojiTag = /[\u{e0020}-\u{e007f}]/u;
const maxMarks = 8;

/** @type {(char: string, base: string, marks: number) => boolean} */
function matters(char, base, marks) {
  if (char === keycap) return marks === 0 && /[0-9#*]/.test(base);
  if (classOf(char) === accent) return ["и\u0306", "у\u0306", "і\u0308"].includes(base + char);
  return [letter, unspaced].includes(classOf(base));
}

/**
 * Returns a text without the differences that a search ignores.
 * @param {string} text
 */
export function fold(text) {
  let [composed, open, base, marks, pending] = ["", "", " ", 0, ""];
  /** @param {string} char */
  function addBase(char) {
    /** @param {number} wanted */
    const bothAre = (wanted) => classOf(base) === wanted && classOf(char) === wanted;
    if (pending === joiner && bothAre(symbol)) open += joiner;
    if (pending === zeroWidthSpace && !bothAre(unspaced)) open += " ";
    // A newer runtime may have rules for an unknown character, so the normaliser must not see it.
    [composed, open] = isKnown(char) ? [composed, open + char] : [composed + open.normalize("NFC") + char, ""];
    [base, marks, pending] = [char, 0, ""];
  }
  for (const char of [...text].map(decomposed).join("")) {
    const kind = classOf(char);
    if (!isKnown(char)) addBase(char);
    else if (char === zeroWidthSpace || char === joiner) pending = pending === zeroWidthSpace ? pending : char;
    else if (emojiTag.test(char) && base === "🏴" && !pending) open += char;
    else if (kind === invisible || (/[\u{1f3fb}-\u{1f3ff}]/u.test(char) && classOf(base) === symbol)) continue;
    else if (kind === space) addBase(" ");
    else if (kind === digit) addBase(String((codeOf(char) - (rangeOf(char) >> classBits)) % 10));
    else if (kind !== mark && kind !== accent) [...lowerCase(char)].forEach(addBase);
    else if (marks < maxMarks && matters(char, base, marks)) [open, marks] = [open + char, marks + 1];
  }
  return composed + open.normalize("NFC");
}

/** @type {(char: string) => string} */
function lowerCase(char) {
  const lower = isKnown(char.toLowerCase()) ? char.toLowerCase() : char;
  return respelled.get(lower) ?? lower;
}

/**
 * A token is a word, a syllable of an unspaced script, or an emoji. Its offsets count the code points of folded text.
 * It has the gap before it, and any hashtag or mention that it begins.
 * @typedef {{start: number, end: number, text: string, gap: string, kind: number, tag: string, tagEnd: number}} Token
 * @typedef {{chars: string[], tokens: Token[]}} Reading
 */

/** @type {(s: string[], i: number) => boolean} */
const isKeycap = (s, i) => s[i] <= "9" && s[i + 1] === keycap;

/** @type {(s: string[], i: number) => boolean} */
const startsWord = (s, i) => classOf(s[i]) === letter || (classOf(s[i]) === digit && !isKeycap(s, i));

/** @type {(s: string[], i: number) => number} */
function wordEnd(s, i) {
  for (;;) {
    let next = i + 1;
    if (s[i] === "_") while (s[next] === "_") next++;
    const goesOn =
      startsWord(s, i) ||
      classOf(s[i]) === mark ||
      ((s[i] === "_" || /^\d[.,]\d$/.test(s[i - 1] + s[i] + s[next])) && startsWord(s, next)) ||
      (s[i - 1] + s[i] + s[next] === "n't" && !startsWord(s, next + 1));
    if (!goesOn) return i;
    i = next;
  }
}

/** @type {(s: string[], start: number) => number} */
function syllableEnd(s, start) {
  for (let i = start + 1; ; i++) {
    const isBound = /[เ-ไເ-ໄ\u17d2\u1039]/.test(s[i - 1]) || (/[ะาະາ]/.test(s[i]) && s[i] !== s[i - 1]);
    if (classOf(s[i]) !== mark && !(classOf(s[i]) === unspaced && isBound)) return i;
  }
}

/** @type {(s: string[], start: number) => number} */
function emojiEnd(s, start) {
  let i = start + (/^[\u{1f1e6}-\u{1f1ff}]{2}$/u.test(s[start] + s[start + 1]) ? 2 : 1);
  while (s[i] === joiner || emojiTag.test(s[i])) i = Math.min(i + (s[i] === joiner ? 2 : 1), s.length);
  return i;
}

/**
 * Returns the end of the hashtag or mention whose sign is at an offset.
 * @type {(s: string[], sign: number) => number}
 */
export function tagEnd(s, sign) {
  const isMention = s[sign] === "@";
  const isSpacedOnly = isMention && startsWord(s, sign + 1);
  for (let i = sign + 1; ; ) {
    const isJoint = isMention && (s[i] === "." || s[i] === "-") && i > sign + 1 && startsWord(s, i + 1);
    if (startsWord(s, i)) i = wordEnd(s, i);
    else if (classOf(s[i]) === unspaced && !isSpacedOnly) i = syllableEnd(s, i);
    else if (s[i] === "_" || isJoint) i++;
    else return i;
  }
}

/** @type {(s: string[], sign: number, end: number) => boolean} */
const hasName = (s, sign, end) => s.slice(sign + 1, end).some((char) => char !== "_");

/** @type {(s: string[], i: number) => [kind: number, end: number] | undefined} */
function tokenAt(s, i) {
  if (isKeycap(s, i)) return [symbol, i + 2];
  if (startsWord(s, i)) return [letter, wordEnd(s, i)];
  if (classOf(s[i]) === unspaced) return [unspaced, syllableEnd(s, i)];
  if (classOf(s[i]) === symbol) return [symbol, emojiEnd(s, i)];
}

/** @type {(folded: string) => Reading} */
export function read(folded) {
  const s = [...folded];
  /** @type {Token[]} */
  const tokens = [];
  let [lastWordEnd, lastTagEnd, tag, isDotted, isInLink] = [-1, 0, "", false, false];
  for (let i = 0; i < s.length; ) {
    const [kind, end] = tokenAt(s, i) ?? [];
    if (kind && end) {
      const [text, gap] = [s.slice(i, end).join(""), s.slice(tokens.at(-1)?.end, i).join("")];
      tokens.push({ start: i, end, text, gap, kind, tag, tagEnd: tag ? lastTagEnd : 0 });
      [i, tag, lastWordEnd] = [end, "", kind === letter ? end : lastWordEnd];
      continue;
    }
    if (s[i] === " " || s[i] === ",") isDotted = isInLink = false;
    isDotted ||= s[i] === "." && lastWordEnd === i && startsWord(s, i + 1);
    isInLink ||= s[i] === "/" && (isDotted || s[i - 2] + s[i - 1] === ":/");
    const mayBeTag = /[#@]/.test(s[i]) && !isInLink && (lastWordEnd !== i || (s[i] === "#" && lastTagEnd === i));
    if (mayBeTag && hasName(s, i, tagEnd(s, i))) {
      lastTagEnd = tagEnd(s, i);
      tag = s.slice(i, lastTagEnd).join("");
    }
    i++;
  }
  return { chars: s, tokens };
}

/**
 * Tells whether no hashtag goes on past a token. Some signs stand inside words, and so inside hashtags.
 * @type {(reading: Reading, j: number) => boolean}
 */
export function endsHashtag({ chars: s, tokens }, j) {
  const first = tokens.findLast(({ tag }, i) => i <= j && tag);
  if (!first?.tag.startsWith("#") || j + 1 === tokens.length) return true;
  /** @param {number} i */
  const isInsideWord = (i) =>
    /[·・]/.test(s[i]) ||
    /^[א-ת]['"][א-ת]$/.test(s[i - 1] + s[i] + s[i + 1]) ||
    (/^[ぁ-ゖゝゞァ-ヶヽヾー][~〜]$/.test(s[i - 1] + s[i]) && classOf(s[i + 1]) === unspaced);
  let end = first.tagEnd;
  while (isInsideWord(end) && hasName(s, end, tagEnd(s, end))) end = tagEnd(s, end);
  return tokens[j + 1].start >= end;
}

/**
 * Tells whether a quote between two texts is part of a Hebrew word, and so ends no phrase.
 * @type {(before: string, after: string) => boolean}
 */
export const isGershayim = (before, after) =>
  /^[א-ת]/.test(after) && /[א-ת]/.test([...before].findLast((char) => classOf(char) !== accent) ?? "");

// Folds a text and cuts it into words, as internal/data/text does in fold.go and scan.go.
// A peer's tables are frozen at Unicode 15.0, so later characters may be read otherwise here.

/** @type {(names: string) => string} */
const scripts = (names) => names.replace(/(\w+) ?/g, "\\p{Script=$1}");

const unspacedScripts = scripts(
  "Han Hiragana Katakana Bopomofo Yi Hangul Thai Lao Khmer Myanmar " +
    "Tai_Le New_Tai_Lue Tai_Tham Tai_Viet Javanese Balinese",
);
const unspaced = `(?:(?=[${unspacedScripts}ー〆])[\\p{L}\\p{Nl}\\p{No}])`;
const keycap = "[0-9#*]\\u20e3";
const spaced = `(?:(?!${unspaced}|${keycap})[\\p{L}\\p{N}])`;
const symbol = "(?:(?![\\ufffc\\ufffd°])[\\p{So}\\p{Co}\\p{Emoji_Modifier}〰〽‼⁉]|(?=\\p{Sm})[\\u2190-\\u2bff])";

const isSymbol = new RegExp(symbol, "u");
const isUnspaced = new RegExp(unspaced, "u");
const isAccent = new RegExp(`(?![\\u3099\\u309a])[${scripts("Inherited Cyrillic Hebrew Arabic Syriac")}]`, "u");
const isInvisible = /[\p{Cf}\p{Default_Ignorable_Code_Point}ـ]/u;
const emojiTag = /[\u{e0020}-\u{e007f}]/u;

/** The characters before each = are searched as those after it, though Unicode gives them no decomposition. */
const respellings =
  "ß=ss|æ=ae|œ=oe|ø=o|ı=i|ł=l|đɗ=d|ħ=h|ɓ=b|ƙ=k|ƴ=y|ς=σ|ٱ=ا|ک=ك|ی=ي|" +
  `’‘ʼʻ´׳='|“”„‟«»״="|‐‒–−־=-|٫=.|—。፡、，،= `;
const respelled = new Map(
  respellings.split("|").flatMap((rule) => [...rule.split("=")[0]].map((char) => [char, rule.split("=")[1]])),
);

/** @type {(char: string) => string} */
export function respell(char) {
  if (!/\p{Nd}/u.test(char)) return respelled.get(char) ?? char;
  let below = 0; // every script has its digits in a row
  while (/\p{Nd}/u.test(String.fromCodePoint(Number(char.codePointAt(0)) - below - 1))) below++;
  return String(below % 10);
}

/** @type {(mark: string, base: string, marks: number) => boolean} */
function matters(mark, base, marks) {
  if (mark === "\u20e3") return marks === 0 && /[0-9#*]/.test(base);
  if (isAccent.test(mark)) return ["и\u0306", "у\u0306", "і\u0308"].includes(base + mark);
  return /[\p{L}\p{Nl}\p{No}\p{Cn}]/u.test(base);
}

/**
 * Returns a text without the differences that a search ignores.
 * @param {string} text
 */
export function fold(text) {
  const maxMarks = 8;
  let [folded, base, marks, pending] = ["", " ", 0, ""];
  /** @param {string} char */
  function addBase(char) {
    if (pending === "\u200d" && isSymbol.test(base) && isSymbol.test(char)) folded += pending;
    if (pending === "\u200b" && !(isUnspaced.test(base) && isUnspaced.test(char))) folded += " ";
    [folded, base, marks, pending] = [folded + char, char, 0, ""];
  }
  for (const char of text.replace(/[^™℠№´‼⁉，ㄱ-ㆎ]/gu, (char) => char.normalize("NFKD"))) {
    if (char === "\u200b" || char === "\u200d") pending = pending === "\u200b" ? pending : char;
    else if (emojiTag.test(char) && base === "🏴" && !pending) folded += char;
    else if (isInvisible.test(char) || (/\p{Emoji_Modifier}/u.test(char) && isSymbol.test(base))) continue;
    else if (/[\p{White_Space}\p{Cc}]/u.test(char)) addBase(" ");
    else if (!/\p{M}/u.test(char)) [...respell(char.toLowerCase())].forEach(addBase);
    else if (marks < maxMarks && matters(char, base, marks)) [folded, marks] = [folded + char, marks + 1];
  }
  return folded.normalize("NFC");
}

const word = `${spaced}(?:${spaced}|\\p{M}|_+(?=${spaced})|(?<=\\d)[.,](?=\\d)${spaced}|(?<=n)'(?=t(?!${spaced})))*`;
const syllable = `${unspaced}(?:\\p{M}|(?<=[เ-ไເ-ໄ\\u17d2\\u1039])${unspaced}|(?<!ะ)ะ|(?<!า)า|(?<!ະ)ະ|(?<!າ)າ)*`;
const emoji = `(?:\\p{Regional_Indicator}{2}|${symbol})(?:\\u200d.|${emojiTag.source})*`;
const token = new RegExp(`(.*?)(${keycap}|${word}|${syllable}|${emoji})`, "guy");
const startsWord = new RegExp(`^${spaced}`, "u");
const nameJoint = `(?<!@)[.-](?=${spaced})`;
const startingTag = new RegExp(
  `^(?:#(?:${word}|${syllable}|_)+|@${word}(?:${word}|_|${nameJoint})*|@(?:${word}|${syllable}|_|${nameJoint})+)`,
  "u",
);

/**
 * A token is a word, a syllable of an unspaced script, or an emoji. It has the gap before it, the rest of the text
 * after it, and any hashtag or mention that it begins, with whether that names a server.
 * @typedef {{gap: string, text: string, rest: string, isWord: boolean, tag?: string, namesServer?: boolean}} Token
 * @typedef {{folded: string, tokens: Token[]}} Reading
 */

/** @type {(text: string) => Reading} */
export function read(text) {
  const folded = fold(text);
  let [wordEnd, tagEnd, isDotted, isInLink] = [-1, -1, false, false];
  const tokens = [...folded.matchAll(token)].map(({ 0: both, 1: gap, 2: text, index }) => {
    /** @type {Token} */
    const found = { gap, text, rest: folded.slice(index + both.length), isWord: startsWord.test(text) };
    for (let i = index; i < index + gap.length; i++) {
      const [sign, rest] = [folded[i], folded.slice(i)];
      if (sign === " " || sign === ",") isDotted = isInLink = false;
      isDotted ||= sign === "." && wordEnd === i && startsWord.test(rest.slice(1));
      isInLink ||= sign === "/" && (isDotted || folded.endsWith(":/", i));
      const mayBeTag = !isInLink && (wordEnd !== i || (sign === "#" && tagEnd === i));
      const [tag = ""] = (mayBeTag && rest.match(startingTag)) || [];
      if (!/^._*[^_]/u.test(tag)) continue;
      const [server = ""] = rest.slice(tag.length).match(startingTag) ?? [];
      [found.tag, found.namesServer, tagEnd] = [tag, /^@.*\./.test(server), i + tag.length];
    }
    if (found.isWord) wordEnd = index + both.length;
    return found;
  });
  return { folded, tokens };
}

const commonEnding = /^(?:com|org|net|edu|gov|mil|int|info|biz|app|dev|xyz|social|online|site|blog|news|example)$/;
const countryEnding = /^(?!js|ts|py|rb|rs|go|sh|md|cs|gz|db)[a-z]{2}$/;

/**
 * Returns the run of tokens around one that dots and hyphens join, as internal/data/text does in hosts.go.
 * @param {Token[]} tokens
 * @param {number} at
 */
function hostAround(tokens, at) {
  /** @param {number} i */
  const isJoined = (i) => tokens[i - 1]?.isWord && tokens[i]?.isWord && /^(?:\.|-+)$/.test(tokens[i].gap);
  let [first, last, hasDot] = [at, at, false];
  while (isJoined(first)) first--;
  for (let i = first + 1; isJoined(i); i++) if (tokens[i].gap === ".") [last, hasDot] = [i, true];
  const [{ gap, text }, ending] = [tokens[first], tokens[last].text];
  const isDotted = hasDot && /^\D{2,}$/u.test(ending);
  const isInLink = gap.endsWith("//") || text === "www" || (first > 0 && gap === "@");
  const isCertain = isDotted && (isInLink || commonEnding.test(ending) || countryEnding.test(ending));
  return { first, last, isDotted, isCertain };
}

/** @type {(wanted: Token[], i: number, got: Token[], j: number) => boolean} */
function fitsHost(wanted, i, got, j) {
  const [named, host] = [hostAround(wanted, i), hostAround(got, j)];
  if (!named.isDotted) return true;
  if (i === named.first) return !host.isCertain || j === host.first || got[j].gap === ".";
  if (i === named.last) return !host.isCertain || j >= host.last;
  const needsHyphen = named.isCertain && i < named.last && /^-+\p{ASCII}/u.test(wanted[i].gap[0] + wanted[i].text);
  return !needsHyphen || /^-+$/.test(got[j].gap);
}

/** @type {(token: Token) => string | undefined} */
const suffixOf = ({ rest }) => rest.match(/^(?:#|\++)/)?.[0];

/**
 * Tells whether a token has the signs that are part of a name, as in #storm, $cat and c++.
 * @type {(wanted: Token, isFirst: boolean, got: Token) => boolean}
 */
function hasSigns(wanted, isFirst, got) {
  const { gap, text, isWord, tag, namesServer } = wanted;
  const isSigned = isWord && !/^\d/.test(text) && /(?:[ (,]\$| \.)$/.test(isFirst ? ` ${gap}` : gap);
  if (isSigned && got.gap.at(-1) !== gap.at(-1)) return false;
  if (tag) return tag === got.tag && (tag[0] === "#" || Boolean(namesServer) || !got.namesServer);
  return !isWord || !suffixOf(wanted) || suffixOf(wanted) === suffixOf(got);
}

/** @type {(wanted: Token[], i: number, got: string) => boolean} */
function allowsGap(wanted, i, got) {
  const { gap, text } = wanted[i];
  if (gap === "") return got === "" || !isUnspaced.test(wanted[i - 1].text) || !isUnspaced.test(text);
  return /[ ,]/.test(gap) || gap === "-" || gap === got;
}

/** A peer takes a currency sign that is newer than its tables for a letter of the number beside it. */
const mayBeReadOtherwise = /[\p{Cn}\u20c1-\u20cf⁀]/u;

/**
 * Tells whether a post surely has a word, a tag, a link or a phrase as it is spelled, which is how exclusions go.
 * @type {(post: Reading, wanted: Reading) => boolean}
 */
export function surelyHas(post, { folded, tokens }) {
  if (tokens.length === 0 || mayBeReadOtherwise.test(post.folded + folded)) return false;
  /** @type {(i: number, j: number) => boolean} */
  const fits = (i, j) =>
    tokens[i].text === post.tokens[j]?.text &&
    (i === 0 || allowsGap(tokens, i, post.tokens[j].gap)) &&
    hasSigns(tokens[i], i === 0, post.tokens[j]) &&
    fitsHost(tokens, i, post.tokens, j);
  return post.tokens.some((_, at) => tokens.every((_, i) => fits(i, at + i)));
}

const arabic = "[\\u0620-\\u06d5]";
const isArabic = new RegExp(`^${arabic}`, "u");
const halfSpace = new RegExp(`(?<=${arabic})\\u200c`, "gu");
const tie = new RegExp(`(?<=${arabic})(?=\\u200c${arabic}|[\\ufdf0-\\ufdfc])`, "gu");
const mayStandForWords = /(?![™℠№´])[²-¾\u2070-\u218f\u2460-\u24b5\u3250-\u33ff\ufdf0-\ufdfc]/gu;
const joinedWords = new RegExp(`${word}(?:['⁀]${word})*`, "gu");
const finalTwins = new Map(["ةه", "هة", "ىي", "يى"].map(([from, to]) => [from, to]));

/** @type {(joined: string) => string} */
const withoutClitic = (joined) => joined.replace(/^(?:(?:وب|[وبكف])ال|و?لل)(?=..)/u, "ال").replace(/^و(?=...)/u, "");

/**
 * Returns the spaced words of a post in both of its readings, as internal/data/text has them in reread.go.
 * @param {string} text
 */
export function wordsIn(text) {
  const parted = text
    .replace(halfSpace, " ")
    .replace(mayStandForWords, (sign) => (sign === sign.normalize("NFKD") ? sign : ` ${sign} `));
  const second = fold(parted).replace(joinedWords, (joined) => withoutClitic(joined.replaceAll("'", "")));
  return new Set([...`${fold(text)} ${second}`.matchAll(token)].map(([, , found]) => found));
}

/** @type {(joined: string) => string[]} */
function spellingsOf(joined) {
  const spellings = [joined, joined.replace(/.$/u, (last) => finalTwins.get(last) ?? last)];
  const takesArticle = isArabic.test(joined) && !/^(?:ال|ل?.$)/u.test(joined);
  return spellings.flatMap((spelling) => (takesArticle ? [spelling, `ال${spelling}`] : [spelling]));
}

/**
 * Returns a test of whether those have each spaced word of a query whole, in some spelling.
 * It passes over ASCII words and numbers, which have spellings of other kinds.
 * @type {(typed: string) => (words: Set<string>) => boolean}
 */
export function hasWhole(typed) {
  // Folding can lay bare the sign of an exclusion, and a link's trackers need not be there.
  const required = fold(typed.replace(tie, "⁀")).replace(/(?:^|[ "])-.*|[?&]\w+=.*/u, "");
  const wanted = (required.match(joinedWords) ?? [])
    .filter((joined) => /\P{ASCII}/u.test(joined) && !/\d/.test(joined))
    .map((joined) => ({ apart: read(joined).tokens, spellings: spellingsOf(joined.replace(/['⁀]/g, "")) }));
  return (words) =>
    wanted.every(
      ({ apart, spellings }) => apart.every(({ text }) => words.has(text)) || spellings.some((one) => words.has(one)),
    );
}

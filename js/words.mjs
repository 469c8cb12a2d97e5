// Folds a text and cuts it into words, as internal/text does in fold.go and scan.go.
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
const hashtag = new RegExp(`(?<=(?:^| )[^ /]*?(?<!${spaced}|\\p{M}))(?:#(?:${word}|${syllable}|_)+)+`, "gu");

/**
 * A token is a word, a syllable of an unspaced script, or an emoji, with the gap before it. Tags lack their signs.
 * @typedef {{folded: string, tokens: {gap: string, text: string}[], tags: string[]}} Reading
 */

/** @type {(text: string) => Reading} */
export function read(text) {
  const folded = fold(text);
  const tokens = [...folded.matchAll(token)].map(([, gap, text]) => ({ gap, text }));
  return { folded, tokens, tags: (folded.match(hashtag) ?? []).flatMap((chain) => chain.split("#").slice(1)) };
}

/**
 * Tells whether a post surely has a word, a hashtag or a phrase as it is spelled, which is how exclusions go.
 * @type {(post: Reading, wanted: Reading) => boolean}
 */
export function surelyHas(post, { folded, tokens }) {
  if (tokens.length === 0 || /\p{Cn}|⁀/u.test(post.folded + folded)) return false;
  if (folded.startsWith("#") && post.tags.includes(folded.slice(1))) return true;
  if (/[^ '-]/.test(folded.replace(token, "$1"))) {
    // What a sign means depends on its neighbours.
    const standsApart = (/** @type {string} */ rest) => /^[.,!?:;)"]* /.test(rest);
    return ` ${post.folded} `.split(` ${folded}`).slice(1).some(standsApart);
  }
  /** @type {(i: number, got: string) => boolean} */
  function allowsGap(i, got) {
    const { gap, text } = tokens[i];
    if (gap === "") return got === "" || !isUnspaced.test(tokens[i - 1].text) || !isUnspaced.test(text);
    return gap.includes(" ") || gap === "-" || gap === got;
  }
  return post.tokens.some((_, at) =>
    tokens.every(({ text }, i) => post.tokens[at + i]?.text === text && (!i || allowsGap(i, post.tokens[at + i].gap))),
  );
}

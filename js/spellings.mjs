// Lists the other ways to write a query's words, as internal/data/text does in spellings.go.
import { arabic, contractions, falseContractions, standsForWords } from "./readings.mjs";
import { fold, letter } from "./words.mjs";

/** @typedef {import("./words.mjs").Token} Token */

/** Stands in a query for a half-space, which folding would drop: the words may be joined or apart. */
export const tie = "⁀";

/** @type {(pairs: string[][]) => (text: string) => string} */
const replacing = (pairs) => (text) => pairs.reduce((done, [from, to]) => done.replaceAll(from, to), text);

const urduKeys = [["ه", "ہ"], ["ة", "ۃ"]];
const [toUrduKeys, toArabicKeys] = [urduKeys, urduKeys.map(([from, to]) => [to, from])].map(replacing);

const chillus = ["ൺണ്", "ൻന്", "ർര്", "ൽല്", "ൾള്", "ൿക്", "ৎত্"].map((forms) => [forms[0], forms.slice(1)]);
const withoutChillus = replacing(chillus);
const withChillus = replacing(chillus.map(([chillu, parts]) => [`${parts}\u200d`, chillu]));

const ligatures = [["װ", "וו"], ["ױ", "וי"], ["ײ", "יי"]];
const withoutLigatures = replacing(ligatures);
/** @type {(word: string) => string} */
const withLigatures = (word) => word.replace(/וו|וי|יי/g, (pair) => ligatures.find(([, apart]) => apart === pair)?.[0] ?? pair);

const [radicals, radicalsCharacters] = ["⺠⻁⻄⻅⻆⻉⻋⻑⻓⻔⻘⻙⻚⻛⻜⻝⻢⻣⻤⻥⻦⻧⻨⻩⻫⻬⻭⻮⻯⻰⻲", "民虎西见角贝车長长门青韦页风飞食马骨鬼鱼鸟卤麦黄斉齐歯齿竜龙亀"];

/** The spelling that follows from what folding drops or keeps apart. @type {(typed: string) => string} */
export const unfoldedSpelling = (typed) =>
  withChillus(typed).replace(/[\u2e80-\u2eff]/g, (radical) => radicalsCharacters[radicals.indexOf(radical)] ?? radical);

const tiePlaces = new RegExp(`(?<=${arabic})(?:\\u200c(?=${arabic})|[\\ufdf0-\\ufdfc])`, "g");

/** Folds a piece of a query, and keeps what its spellings need. @type {(typed: string) => string} */
export const foldQuery = (typed) =>
  fold(
    typed
      .replace(tiePlaces, (char) => (char === "\u200c" || standsForWords(char) ? tie + char : char))
      .replace(/[\ufdfa\ufdfb]/g, (ligature) => fold(ligature).replaceAll(" ", "-")),
  );

/** @type {(kana: RegExp, distance: number) => (text: string) => string} */
const shifting = (kana, distance) => (text) => text.replace(kana, (one) => String.fromCharCode(one.charCodeAt(0) + distance));
const [toHiragana, toKatakana] = [shifting(/[ァ-ヶヽヾ]/g, -0x60), shifting(/[ぁ-ゖゝゞ]/g, 0x60)];

const finalTwins = new Map(["ةه", "هة", "ىي", "يى"].map(([from, to]) => [from, to]));

/** @type {(word: string) => string[]} */
const finalLetters = (word) => [word, word.replace(/.$/u, (last) => finalTwins.get(last) ?? last)];

/** Makes equal the spellings of a name. @type {(folded: string) => string} */
export const inOneSpelling = (folded) =>
  toHiragana(withoutLigatures(withoutChillus(toArabicKeys(folded)))).replaceAll("ة", "ه").replaceAll("ى", "ي");

/** @type {(word: string) => string[]} */
function arabicSpellings(word) {
  const takesArticle = !/^(?:ال|ل?.$)/u.test(word);
  return finalLetters(word).flatMap((spelling) => (takesArticle ? [spelling, `ال${spelling}`] : [spelling]));
}

const pointNumber = /^([1-9]\d{3,14}|[1-9]\d{0,2}(?:,\d{2,3}){0,3},\d{3})(\.\d\d?)?(\p{L}*)$/u;
const commaNumber = /^([1-9]\d{3,14}|[1-9]\d{0,2}(?:\.\d{3}){1,4})(,\d\d?)?(\p{L}*)$/u;

/** @type {(word: string) => string[]} */
function numberSpellings(word) {
  const [, whole, fraction = "", unit] = word.match(pointNumber) ?? word.match(commaNumber) ?? [];
  if (!whole) return [];
  const digits = whole.replace(/\D/g, "");
  /** @type {(separator: string, size: number) => string} */
  const grouped = (separator, size) => digits.replace(new RegExp(`\\B(?=(?:\\d{${size}})*\\d{3}$)`, "g"), separator);
  const [point, comma] = [fraction.replace(",", "."), fraction.replace(".", ",")];
  const numbers = [digits + fraction, grouped(",", 3) + point, grouped(".", 3) + comma, grouped(",", 2) + point];
  return numbers.map((number) => number + unit);
}

const commonHan = /^[\u4e00-\u9fff]/;
const loneKana = new Map([["ケ", "ヶ"], ["ヶ", "ケ"]]);

const startsInArabic = new RegExp(`^${arabic}`);

/** @type {(word: string) => string[]} */
function wordSpellings(word) {
  const joined = word.replace(/['⁀]/g, "");
  if (falseContractions.includes(word)) return [];
  if (startsInArabic.test(word)) return [...arabicSpellings(toArabicKeys(joined)), joined, toUrduKeys(joined)];
  if (joined !== word) return [joined];
  if (/^\d/.test(word)) return numberSpellings(word);
  const apart = withoutLigatures(word);
  if (withLigatures(apart) !== apart) return [apart, withLigatures(apart)];
  return [contractions.find((spelled) => spelled.replace("'", "") === word) ?? withoutChillus(word)];
}

/**
 * Returns the end of the word that starts at a token, and the other ways to write it.
 * @type {(tokens: Token[], from: number) => {to: number, spellings: string[]}}
 */
export function spellingsAt(tokens, from) {
  const { tag, tagEnd, text, kind } = tokens[from];
  const kana = [/^[ぁ-ゖゝゞー]/, /^[ァ-ヶヽヾー]/].find((syllabary) => syllabary.test(text) && text[0] !== "ー");
  const after = tokens[from + 1];
  if (!tag && commonHan.test(text) && after?.gap === "" && [text, "々"].includes(after.text)) {
    return { to: from + 2, spellings: [text + (after.text === text ? "々" : text)] };
  }
  /** @param {Token} next */
  function goesOn(next) {
    if (tag) return next.start < tagEnd;
    if (kana) return next.gap === "" && kana.test(next.text);
    return kind === letter && next.kind === letter && ["'", tie].includes(next.gap);
  }
  let [to, word] = [from + 1, text];
  for (; to < tokens.length && goesOn(tokens[to]); to++) word += tokens[to].gap + tokens[to].text;
  /** @type {string[]} */
  let spellings = [];
  if (tag.startsWith("#")) {
    spellings = [toUrduKeys, withoutChillus, toHiragana, toKatakana].map((respell) => respell(tag));
    spellings.push(...finalLetters(toArabicKeys(tag)));
  } else if (!tag && kana) spellings = [toHiragana(word), toKatakana(word), loneKana.get(word) ?? word];
  else if (!tag && kind === letter) spellings = wordSpellings(word);
  return { to, spellings: spellings.filter((spelling) => spelling !== (tag || word)) };
}

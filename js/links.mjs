// Finds hosts and links, as internal/data/text does in hosts.go and links.go.
import { fold, letter, read } from "./words.mjs";

/** @typedef {import("./words.mjs").Reading} Reading */
/** @typedef {import("./words.mjs").Token} Token */

const commonEnding = /^(?:com|org|net|edu|gov|mil|int|info|biz|app|dev|xyz|social|online|site|blog|news|example)$/;
/** Two bytes in UTF-8, and no kind of file. */
const countryEnding = /^(?!js|ts|py|rb|rs|go|sh|md|cs|gz|db)[a-z_']{2}$/;

/**
 * Returns the run of tokens around one that dots and hyphens join.
 * @param {Token[]} tokens
 * @param {number} at
 */
export function hostAround(tokens, at) {
  /** @param {number} i */
  const isJoined = (i) => tokens[i - 1]?.kind === letter && tokens[i]?.kind === letter && /^(?:\.|-+)$/.test(tokens[i].gap);
  let [first, last, hasDot] = [at, at, false];
  while (isJoined(first)) first--;
  for (let i = first + 1; isJoined(i); i++) if (tokens[i].gap === ".") [last, hasDot] = [i, true];
  const [{ gap, text }, ending] = [tokens[first], tokens[last].text];
  const isDotted = hasDot && /^\D{2,}$/u.test(ending);
  const isInLink = gap.endsWith("//") || text === "www" || (first > 0 && gap === "@");
  const isCertain = isDotted && (isInLink || commonEnding.test(ending) || countryEnding.test(ending));
  return { first, last, isDotted, isCertain };
}

/** @type {(tokens: Token[], i: number) => boolean} */
export const hasSchemeAt = (tokens, i) => tokens[i + 1]?.gap === "://" && /^https?$/.test(tokens[i].text);

/** @type {(post: Reading) => boolean} */
export const hasLink = ({ tokens }) =>
  tokens.some((_, i) => {
    const { first, isCertain } = hostAround(tokens, i);
    return hasSchemeAt(tokens, i) || (isCertain && !tokens[first].gap.endsWith("@"));
  });

/** Decodes one label of a host by RFC 3492. Browsers only encode. @type {(label: string) => string} */
function fromPunycode(label) {
  const [, basic = "", coded] = label.match(/^xn--(?:(.*)-)?([a-z\d]+)$/) ?? [];
  if (!coded) return label;
  const [chars, digits] = [[...basic], [...coded].map((digit) => (parseInt(digit, 36) + 26) % 36)];
  for (let [code, at, bias] = [128, 0, 72]; digits.length > 0; at++) {
    const before = at;
    for (let [weight, k] = [1, 36]; ; k += 36) {
      const [digit, threshold] = [digits.shift() ?? 0, Math.min(Math.max(k - bias, 1), 26)];
      [at, weight] = [at + digit * weight, weight * (36 - threshold)];
      if (digit < threshold) break;
    }
    let delta = Math.floor((at - before) / (before === 0 ? 700 : 2));
    for (delta += Math.floor(delta / (chars.length + 1)), bias = 0; delta > 455; bias += 36) delta = Math.floor(delta / 35);
    bias += Math.floor((36 * delta) / (delta + 38));
    [code, at] = [code + Math.floor(at / (chars.length + 1)), at % (chars.length + 1)];
    chars.splice(at, 0, String.fromCodePoint(code));
  }
  return chars.join("");
}

/** @type {(host: string) => string[]} */
function hostSpellings(host) {
  const ascii = URL.canParse(`http://${host}`) ? new URL(`http://${host}`).hostname : "";
  return ascii.includes("xn--") ? [ascii.split(".").map(fromPunycode).join("."), ascii] : [host];
}

/** @type {(escapes: string) => string} */
function unescaped(escapes) {
  const letters = String(new URLSearchParams(`q=${escapes}`).get("q"));
  return letters.includes("\ufffd") || fold(`a${letters}a`).includes(" ") ? escapes : letters;
}

/**
 * Returns the ways to write a link: its host with or without punycode, and its path with or without escapes.
 * @type {(typed: string) => string[]}
 */
export function linkSpellings(typed) {
  const [, scheme = "", host, path = ""] =
    typed.match(/^(https?:\/\/)?([\p{L}\p{M}\p{N}-]+(?:\.[\p{L}\p{M}\p{N}-]+)+)([/?]\S*)?$/iu) ?? [];
  if (!host || (!scheme && !path && !hasLink(read(fold(host))) && !host.includes("xn--"))) return [];
  const plain = path.replace(/(?:%[89a-f][\da-f])+/gi, unescaped);
  const paths = [plain, plain.replace(/\P{ASCII}+/gu, encodeURIComponent)];
  return hostSpellings(host).flatMap((host) => paths.map((path) => scheme + host + path));
}

// Reads a query's phrases, operators and groups, as internal/data/text does in operators.go and groups.go.
import { fold, isGershayim } from "./words.mjs";

/** @typedef {{typed: string, minus?: boolean, bracket?: boolean}} Piece */

const bracketedWord = /^\([\p{L}\p{N}]+\)(?!(?:OR|AND|NOT)(?![\p{L}\p{N}]))[\p{L}\p{N}]/u;
const syntaxAfterComma =
  /^,\+?(-?["“”„«(]|-[\p{L}#@]|-?(from|since|until|after|before|to|reply|root|quote|lang|has):)/iu;

/** @type {(query: string) => Piece[]} */
function piecesOf(query) {
  let [rest, depth] = [query, 0];
  const next = () => (rest ? String.fromCodePoint(Number(rest.codePointAt(0))) : "");
  /** @param {string} sign */
  function take(sign) {
    const isNext = rest !== "" && fold(next()) === sign;
    if (isNext) rest = rest.slice(next().length);
    return isNext;
  }
  /** @param {(sign: string, before: string) => boolean} ends */
  function until(ends) {
    let before = "";
    while (rest && !ends(fold(next()), before)) [before, rest] = [before + next(), rest.slice(next().length)];
    return before;
  }
  function word() {
    let own = 0; // parentheses, as in f(x)
    return until((sign, before) => {
      if (sign === ",") return !before.includes("/") && syntaxAfterComma.test(rest);
      if (["(", '"'].includes(sign) && ["OR", "AND", "NOT"].includes(before)) return true;
      if (sign === ")" && own === 0) return depth > 0;
      own += Number(sign === "(") - Number(sign === ")");
      return sign === " ";
    });
  }
  /** @returns {Piece} */
  function piece() {
    const minus = take("-");
    const change = Number(!bracketedWord.test(rest) && take("(")) || -Number(depth > 0 && take(")"));
    depth += change;
    if (change) return { typed: change > 0 ? "(" : ")", minus, bracket: true };
    if (!take('"')) return { typed: word(), minus };
    const phrase = until((sign, before) => sign === '"' && !isGershayim(before, rest.slice(next().length)));
    take('"');
    return { typed: `"${phrase}"`, minus };
  }
  const pieces = [];
  while (rest) if (![" ", "", ",", "+"].some(take)) pieces.push(piece());
  return pieces;
}

/** A verdict is one of these. The least of two is their AND, and the greatest their OR. */
export const [no, maybe, yes] = [-1, 0, 1];

/**
 * Returns a query's verdict on something, from those of its words, phrases and filters.
 * @template {{isNegated?: boolean}} T
 * @param {string} query
 * @param {(typed: string) => (subject: T) => number} testOf
 * @returns {(subject: T) => number}
 */
export function parseQuery(query, testOf) {
  /** @typedef {(subject: T) => number} Test */
  /** @type {(tests: Test[]) => Test} */
  const allOf = (tests) => (subject) => (tests.length > 0 ? Math.min(...tests.map((test) => test(subject))) : maybe);
  /** @type {(tests: Test[]) => Test} */
  const anyOf = (tests) => (subject) => Math.max(...tests.map((test) => test(subject)));
  /** @type {(test: Test) => Test} */
  const not = (test) => (subject) => -test({ ...subject, isNegated: !subject.isNegated });

  const rest = piecesOf(query);
  /** @param {Piece} [piece] */
  const isOperand = (piece) => piece && !(piece.bracket && piece.typed === ")");
  /** @param {string} name */
  const operator = (name) => rest[0]?.typed === name && !rest[0].minus && isOperand(rest[1]) && rest.shift();
  const isAuthorNext = () => !rest[0].minus && fold(rest[0].typed).startsWith("from:");

  /** @returns {Test} */
  function one() {
    if (operator("NOT")) return not(one());
    const { typed, minus, bracket } = /** @type {Piece} */ (rest.shift());
    const test = bracket ? group() : testOf(typed);
    return minus ? not(test) : test;
  }

  /** OR binds tightest, and any of the authors between two ANDs will do. */
  function group() {
    const tests = [];
    /** @type {Test[]} */
    let authors = [];
    while (isOperand(rest[0])) {
      if (tests.length > 0 && operator("AND")) authors = [];
      const choices = [];
      let areAuthors = true;
      do {
        areAuthors &&= isAuthorNext();
        choices.push(one());
      } while (operator("OR"));
      if (!areAuthors || authors.length === 0) tests.push(anyOf(areAuthors ? authors : choices));
      if (areAuthors) authors.push(...choices);
    }
    rest.shift();
    return allOf(tests);
  }

  return group();
}

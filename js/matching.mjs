// Tells a result that cannot match its query. A peer's rules for words take Unicode tables, so these are looser:
// whatever a peer finds must pass. docs/gateway.md says what they let through.

/** @typedef {{author: string, time: string, text: string, labels: string[]}} Content */
/** @typedef {(post: Content, letters: string) => boolean} Test */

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

/** @type {(typed: string) => Test} */
function hasWords(typed) {
  // A link is also found without its scheme, "www." and trackers.
  const core = typed
    .normalize("NFKC")
    .replace(/^.*?:\/\//, "")
    .replace(/^\W*www\./i, "")
    .replace(/(?<=\..*)[/?].*/, "");
  return all(
    core
      .split(/[\s",،、。፡—]|(\p{Extended_Pictographic})/u)
      .filter(Boolean)
      .map(hasWord),
  );
}

/** @type {(word: string) => Test} */
function hasWord(word) {
  const stem = plain(word).replace(/^ال/, ""); // the Arabic article merges with a preposition
  const pattern = [...stem]
    .join(" ?")
    .replace(/^(?=[a-z])/, "(?<![a-z])")
    .replace(/(?<=[a-z])$/, "(?![a-z])");
  const expression = new RegExp(pattern, "u");
  return (_, letters) => expression.test(letters);
}

/** @type {(label: string) => Test} */
function hasLabel(label) {
  const wanted = label.toLowerCase();
  return ({ labels }) => labels.some((own) => [own, own.split("-")[0]].some((form) => form.toLowerCase() === wanted));
}

/** @type {Test} */
const anything = () => true;

/** @type {(tests: Test[]) => Test} */
const all = (tests) => (post, letters) => tests.every((test) => test(post, letters));

/** @type {(tests: Test[]) => Test} */
const any = (tests) => (post, letters) => tests.some((test) => test(post, letters));

/** @type {(piece: string, me: string | undefined) => Test} */
function testOf(piece, me) {
  if (piece.startsWith('"')) return all(piece.split(/[\s"]+/).map(hasWords));
  const [, name, value] =
    piece
      .normalize("NFKC")
      .replace(/,+$/, "")
      .toLowerCase()
      .match(/^(\w+):(.+)/) ?? [];
  const key = value === "me" ? me : value;
  switch (name) {
    case "from":
      return value.startsWith("@") ? anything : ({ author }) => author === key;
    case "to":
      return hasLabel(`to:${key}`);
    case "lang":
    case "has":
      return hasLabel(`${name}:${value}`);
    case "reply":
    case "root":
    case "quote":
      return /^\w+:AA.{9}/.test(piece) ? hasLabel(`${name}:${value}`) : hasWords(piece);
    case "since":
    case "after":
      return ({ time }) => !(Date.parse(time) < Date.parse(value));
    case "until":
    case "before":
      return ({ time }) => !(Date.parse(time) > Date.parse(value));
    default:
      return hasWords(piece);
  }
}

const pieces = new RegExp(
  [
    /-?"[^"]*"?/, // a phrase
    /(?:OR|AND|NOT)(?=[("])/,
    /-?\((?![\p{L}\p{N}]+\)(?!OR|AND|NOT)[\p{L}\p{N}])|\)/u, // a group's parenthesis, unlike those of "(s)he"
    /(?![,+])(?:\([^\s()]*\)|\(|(?!,\+?[-"(]|,\w+:)[^\s()])+/, // a word, up to a comma before more syntax
  ]
    .map((part) => part.source)
    .join("|"),
  "gu",
);

/**
 * Returns a test of whether a post may match a query.
 * @param {string} query
 * @param {string} [me] the key that from:me and to:me stand for
 * @returns {(post: Content) => boolean}
 */
export function matcher(query, me) {
  const signs = query
    .replace(/[！-～]/g, (wide) => wide.normalize("NFKC"))
    .replace(/[“”„‟«»״]/g, '"')
    .replace(/[‐‑‒–−־]/g, "-");
  let depth = 0; // a parenthesis that closes nothing only parts two words
  const balanced = signs.replace(/"[^"]*"?|[()]/g, (sign) => {
    if (sign === ")" && depth === 0) return "—";
    depth += Number(sign === "(") - Number(sign === ")");
    return sign;
  });
  const rest = [...(balanced.match(pieces) ?? [])];

  /** @returns {Test} */
  function operand() {
    const piece = rest.shift() ?? "";
    if (piece === "NOT" && rest[0] !== ")") operand();
    const test = piece.endsWith("(") && piece.length <= "-(".length ? group() : testOf(piece, me);
    return piece.startsWith("-") || ["NOT", "AND", "OR"].includes(piece) ? anything : test;
  }

  /**
   * OR binds tightest, and any of the authors between two ANDs will do.
   * @returns {Test}
   */
  function group() {
    const tests = [];
    let authors = null;
    while (rest.length > 0 && rest[0] !== ")") {
      if (rest[0] === "AND") authors = null;
      const isAuthor = /^from:/i.test(rest[0]);
      const choices = [operand()];
      while (rest[0] === "OR" && rest[1] !== ")" && rest.shift()) choices.push(operand());
      if (isAuthor && authors) authors.push(...choices);
      else tests.push(any(choices));
      if (isAuthor) authors ??= choices;
    }
    rest.shift();
    return all(tests);
  }

  const test = group();
  return (post) => test(post, lettersOf(post.text));
}

/** @type {(query: string, profile: {username: string, display_name: string}) => boolean} */
export function mayBeNamed(query, { username, display_name }) {
  const names = plain(`${username} ${display_name}`);
  return query.split(/[\s\p{P}]+/u).every((part) => names.includes(plain(part)));
}

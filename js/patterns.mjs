// Finds a query's word, phrase or link in a post, as internal/data/text does in match.go, edges.go and query.go.
import { hasSchemeAt, hostAround } from "./links.mjs";
import { foldQuery, spellingsAt, tie } from "./spellings.mjs";
import { endsHashtag, isGershayim, letter, read, symbol, tagEnd, unspaced } from "./words.mjs";

/** @typedef {import("./words.mjs").Reading} Reading */
/** @typedef {import("./words.mjs").Token} Token */
/** @typedef {import("./readings.mjs").Readings} Readings */
/** @typedef {{body: string, isQuoted: boolean}} Clause */

/**
 * The demands that a query's token makes on what stands before and after it in a post.
 * @typedef {{sign?: string, noServer?: boolean, hostStart?: boolean, wholeHost?: boolean, hyphen?: boolean}} Before
 * @typedef {{suffix?: string, hostEnd?: boolean, hashtagEnd?: boolean, isOpen?: boolean, isTagOpen?: boolean}} After
 * @typedef {Token & {before: Before, after: After, choice?: {length: number, others: Wanted[][]}}} Wanted
 */

/**
 * Returns nothing for a piece that has no word, or whose invisible characters fold to more syntax.
 * @type {(typed: string) => Clause | undefined}
 */
export function clauseOf(typed) {
  const folded = foldQuery(typed).trimEnd();
  const isQuoted = typed.startsWith('"');
  const body = isQuoted ? folded.slice(1, -1).trim().replace(/ +/g, " ") : folded;
  /** @param {RegExpMatchArray} quote */
  const closes = ({ index = 0 }) => !isGershayim(body.slice(0, index), body.slice(index + 1));
  const hidesSyntax = isQuoted ? [...body.matchAll(/"/g)].some(closes) : /^[-"]| /.test(body);
  return hidesSyntax || read(body).tokens.length === 0 ? undefined : { body, isQuoted };
}

/** @type {(chars: string[], token: Token) => string} */
const suffixOf = (chars, { end }) => chars.slice(end).join("").match(/^(?:#|\+*)/)?.[0] ?? "";

/** @type {(chars: string[], i: number) => boolean} */
const namesServer = (chars, i) => chars[i] === "@" && chars.slice(i, tagEnd(chars, i)).includes(".");

/** @type {(reading: Reading) => Wanted[]} */
const undemanding = ({ tokens }) => tokens.map((token) => ({ ...token, before: {}, after: {} }));

/** @type {(body: string, isQuoted: boolean) => Wanted[]} */
function patternOf(body, isQuoted) {
  const reading = read(body);
  const [{ chars }, tokens] = [reading, undemanding(reading)];
  tokens.forEach((token, i) => {
    const { start, text, kind, tag, before, after } = token;
    before.noServer = tag.startsWith("@") && !namesServer(chars, token.tagEnd);
    if (tag.startsWith("#")) tokens[tokens.findIndex((_, j) => j >= i && endsHashtag(reading, j))].after.hashtagEnd = true;
    if (kind !== letter) return;
    const lead = chars.slice(Math.max(start - 2, 0), start).join("");
    if (/^(?:[ (,]?\$| ?\.)$/.test(lead) && !/^\d/.test(text)) before.sign = lead.at(-1);
    if (!tag) after.suffix = suffixOf(chars, token);
    const host = hostAround(tokens, i);
    if (!host.isDotted) return;
    [before.hostStart, after.hostEnd] = [i === host.first, i === host.last];
    before.hyphen = host.isCertain && i > host.first && i < host.last && /^-+\p{ASCII}/u.test(token.gap[0] + text);
  });
  if (isQuoted || !/^[^"*]*[\p{L}\p{M}\p{N}]\*$/u.test(body)) return tokens;
  tokens[tokens.length - 1].after = { isOpen: true };
  for (const token of tokens) token.after.isTagOpen = token.tagEnd === chars.length - 1;
  return tokens;
}

/** Parts an unquoted pattern at commas and around emoji. @type {(tokens: Wanted[]) => Wanted[][]} */
function split(tokens) {
  /** @type {Wanted[][]} */
  const parts = [];
  tokens.forEach((token, i) => {
    if (i === 0 || token.kind === symbol || tokens[i - 1].kind === symbol || token.gap.includes(",")) parts.push([]);
    parts[parts.length - 1].push(token);
  });
  return parts;
}

/** Drops a link's scheme, "www.", fragment and trackers. @type {(tokens: Wanted[], body: string) => Wanted[]} */
function bareLink(tokens, body) {
  let start = Number(hasSchemeAt(tokens, 0));
  if (!tokens[start].before.hostStart) return tokens;
  const rest = tokens.slice(start + 1);
  if (tokens[start].text === "www" && rest[0]?.gap === "." && hostAround(rest, 0).isDotted) start++;
  if (start > 0) Object.assign(tokens[start].before, { hostStart: true, wholeHost: true });
  const bare = body
    .replace(/(\/[^ #,]*)#[^ /!][^ ]*$/, "$1")
    .replace(/(?:[?&](?:utm_\w+|\w+clid|igsh|igshid|si|feature|ref_src|mc_[ce]id)=[^& ]*)+$/, "")
    .replace(/(\/status\/\d+)(?:[?&][st]=[^& ]*)+$/, "$1");
  const untracked = [...bare].length;
  return tokens.slice(start).filter((token) => token.start <= untracked || tokens[start].start >= untracked);
}

/** Gives each word its other spellings, which keep the signs that are part of a name. @param {Wanted[]} tokens */
function withChoices(tokens) {
  for (let from = 0; from < tokens.length; ) {
    const { to, spellings } = spellingsAt(tokens, from);
    const [{ before }, { after }] = [tokens[from], tokens[to - 1]];
    const others = spellings.map((spelling) => {
      const other = undemanding(read((before.sign ?? "") + spelling + (after.suffix ?? "")));
      [other[0].before, other[other.length - 1].after] = [before, after];
      return other;
    });
    [tokens[from].choice, from] = [{ length: to - from, others }, to];
  }
  return tokens;
}

/** @type {(wanted: Wanted, post: Token[], j: number) => boolean} */
function fitsHost({ before, after }, post, j) {
  const host = (before.hostStart || after.hostEnd) && hostAround(post, j);
  if (!host || !host.isCertain) return true;
  if (after.hostEnd) return j >= host.last;
  return j === host.first || (post[j].gap === "." && (!before.wholeHost || post[j - 1].text === "www"));
}

/** @type {(wanted: Wanted, post: Reading, j: number) => boolean} */
function isToken(wanted, post, j) {
  const [{ text, tag, before, after }, { chars, tokens }] = [wanted, post];
  const got = tokens[j];
  return (
    (after.isOpen ? got.text.startsWith(text) : text === got.text) &&
    (!tag || (after.isTagOpen ? got.tag.startsWith(tag) : tag === got.tag)) &&
    (!before.sign || before.sign === chars[got.start - 1]) &&
    (!after.suffix || after.suffix === suffixOf(chars, got)) &&
    !(before.noServer && namesServer(chars, got.tagEnd)) &&
    (!after.hashtagEnd || endsHashtag(post, j)) &&
    (!before.hyphen || /^-+$/.test(got.gap)) &&
    fitsHost(wanted, tokens, j)
  );
}

/** A Korean compound is written with a space too. @type {(wanted: Wanted[], i: number) => boolean} */
const partsCompound = (wanted, i) =>
  i >= 2 && /^[가-힣]{4}$/.test(wanted.slice(i - 2, i + 2).map(({ gap, text }, n) => (n > 0 ? gap : "") + text).join(""));

/** Spaces, hyphens and the dot of a katakana name stand for any gap. @type {(wanted: Wanted[], i: number, got: string) => boolean} */
function allowsGap(wanted, i, got) {
  const { gap, kind } = wanted[i];
  if (gap === "") return got === "" || wanted[i - 1].kind !== unspaced || kind !== unspaced || (got === " " && partsCompound(wanted, i));
  return /[ ,]/.test(gap) || ["-", "・", tie].includes(gap) || gap.replaceAll("~", "〜") === got.replaceAll("~", "〜");
}

/** @type {(wanted: Wanted[], i: number, post: Reading, j: number) => boolean} */
function goesOn(wanted, i, post, j) {
  if (i === wanted.length) return true;
  if (j >= post.tokens.length || (i > 0 && !allowsGap(wanted, i, post.tokens[j].gap))) return false;
  const { length = 1, others = [] } = wanted[i].choice ?? {};
  return (
    (isToken(wanted[i], post, j) && goesOn(wanted, i + 1, post, j + 1)) ||
    others.some((other) => goesOn(other, 0, post, j) && goesOn(wanted, i + length, post, j + other.length))
  );
}

/** @type {(wanted: Wanted[], post: Reading) => boolean} */
const isIn = (wanted, post) => post.tokens.some((_, j) => goesOn(wanted, 0, post, j));

/** An exclusion goes by the spelling that was typed. @type {(clause: Clause) => (post: Readings) => boolean} */
export function isExcludedIn({ body, isQuoted }) {
  const wanted = patternOf(body.replaceAll(tie, ""), isQuoted);
  return ({ first }) => isIn(wanted, first);
}

/** @type {(clause: Clause) => (post: Readings) => boolean} */
export function isRequiredIn({ body: tied, isQuoted }) {
  const body = tied.replace(/[#@][^ ]*/g, (tag) => tag.replaceAll(tie, ""));
  const whole = patternOf(body, isQuoted);
  const parts = (isQuoted ? [whole] : split(whole)).map((part) => withChoices(bareLink(part, body)));
  return ({ first, unversioned, second }) =>
    parts.every(
      (part) =>
        isIn(part, first) ||
        isIn(part, unversioned()) ||
        // A hashtag or mention has no second reading, though the words beside it have.
        (isIn(part, second()) && part.every((token) => !token.tag || isIn([{ ...token, choice: undefined }], first))),
    );
}

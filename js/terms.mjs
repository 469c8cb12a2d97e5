// The terms under which peers index a post, as internal/data/text/terms.go has them.
import { readingsOf } from "./readings.mjs";
import { unspaced } from "./words.mjs";

const maxTermBytes = 120;
const encoder = new TextEncoder();

/** @type {(term: string) => string} */
const cut = (term) => term.slice(0, encoder.encodeInto(term, new Uint8Array(maxTermBytes)).read);

/** @type {(text: string) => boolean} */
const isKatakana = (text) => /^[ァ-ヺー-ヾ]/.test(text);

/** @type {(reading: import("./words.mjs").Reading, withHashtags: boolean) => string[]} */
const termsIn = ({ tokens }, withHashtags) =>
  tokens.flatMap(({ text, tag, start, kind }, i) => {
    const last = tokens[i - 1];
    const isPair = last?.end === start && kind === unspaced && isKatakana(last.text) && isKatakana(text);
    return [...(withHashtags && tag.startsWith("#") ? [tag] : []), text, ...(isPair ? [last.text + text] : [])];
  });

/** @type {(label: string) => string[]} */
const termOfLabel = (label) =>
  /^(?:reply|root|quote):/.test(label) ? [label] : /^to:/.test(label) ? [label.toLowerCase()] : [];

/** @type {(text: string, labels: string[]) => string[]} */
export function termsOf(text, labels) {
  const { first, second, unversioned } = readingsOf(text);
  const terms = [...termsIn(first, true), ...termsIn(second(), false), ...termsIn(unversioned(), true)];
  return [...new Set([...terms.map(cut), ...labels.flatMap(termOfLabel)])];
}

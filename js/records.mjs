// Reads the bytes that an author signs. The layout is under "Records" in docs/design/protocol.md.

export const kinds = { post: 1, tombstone: 2, profile: 3, permit: 5 };

/**
 * @typedef {object} Record
 * @property {string} network
 * @property {number} kind
 * @property {string} author
 * @property {string} payload in base64
 * @property {string[]} labels
 * @property {Uint8Array} body
 * @property {Uint8Array} [hashed] a post in the earliest format that can hold it, from which its id derives
 * @property {number} [epoch] a post's
 * @property {{hash: Uint8Array, time: Uint8Array, nonce: Uint8Array}} [edit] set in a later version of a post
 * @property {number[]} [counters] those of a profile's fields, unless all are the same
 */

/** @type {(bytes: Uint8Array) => string} */
export const hexOf = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @type {(bytes: Uint8Array) => string} */
export const base64Of = (bytes) => btoa(String.fromCharCode(...bytes));

/** @type {(base64: string) => Uint8Array<ArrayBuffer>} */
export const bytesOf = (base64) => Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));

/** @type {(bytes: Uint8Array) => string} */
export const idOf = (bytes) => base64Of(bytes).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");

/** @type {(bytes: Uint8Array) => string} */
const textOf = (bytes) => new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);

/** Takes fields off the front of some bytes, and throws if those run out. */
class Fields {
  /** @param {Uint8Array} bytes */
  constructor(bytes) {
    this.rest = bytes;
  }

  /** @param {number} size */
  take(size) {
    if (size > this.rest.length) throw new RangeError("the record is cut short");
    const taken = this.rest.subarray(0, size);
    this.rest = this.rest.subarray(size);
    return taken;
  }

  /** @param {number} size */
  number(size) {
    return this.take(size).reduce((sum, byte) => sum * 256 + byte, 0);
  }

  sized() {
    return this.take(this.number(2));
  }
}

const prefix = "murmur";
const networkBytes = 16;
const authorAt = prefix.length + networkBytes + 1;

/** @type {(signed: Uint8Array) => Record} */
export function readRecord(signed) {
  const fields = new Fields(signed);
  const isOurs = textOf(fields.take(prefix.length)) === prefix;
  const network = hexOf(fields.take(networkBytes));
  const header = fields.number(1);
  const [format, kind] = [header >> 4, header & 15];
  const formats = kind === kinds.post ? [1, 2, 3, 4] : kind === kinds.profile ? [1, 2, 4] : [1, 2];
  if (!isOurs || !formats.includes(format)) throw new RangeError("no known kind of record");
  const record = { network, kind, author: hexOf(fields.take(32)), payload: "", labels: /** @type {string[]} */ ([]) };
  if (kind === kinds.post) {
    return { ...record, ...readPostFields(fields, format, signed.subarray(authorAt, authorAt + 32)) };
  }
  if (format >= 2 && kind !== kinds.permit) {
    fields.take(8); // the proof of work
    record.payload = base64Of(fields.sized());
  }
  if (format < 4) return { ...record, body: fields.rest };
  if (fields.number(1) !== 0) throw new RangeError("a merged profile, which nobody signs");
  return { ...record, counters: profileFields.map(() => fields.number(8)), body: fields.rest };
}

/** The flags by which a post of format 4 names its fields. */
const has = { epoch: 1, nonce: 2, payload: 4, labels: 8, edit: 16, unknown: 32 };

/** The fields of formats 1 to 3. */
const flagsOfFormat = [0, 0, has.nonce | has.payload, has.nonce | has.payload | has.labels];

/** @type {(fields: Fields, format: number, author: Uint8Array) => Omit<Record, "network" | "kind" | "author">} */
function readPostFields(fields, format, author) {
  const flags = format === 4 ? fields.take(2)[1] : flagsOfFormat[format]; // after the version of the text rules
  if (flags >= has.unknown) throw new RangeError("a post with an unknown field");
  const epoch = flags & has.epoch ? fields.number(2) : 0;
  const nonce = flags & has.nonce ? fields.take(8) : new Uint8Array(8);
  const payload = flags & has.payload ? fields.sized() : new Uint8Array();
  const labels = flags & has.labels ? fields.sized() : new Uint8Array();
  const edit = flags & has.edit ? { hash: fields.take(12), time: fields.take(8), nonce } : undefined;

  /** @type {(field: Uint8Array) => number[]} */
  const sized = (field) => [field.length >> 8, field.length & 255, ...field];
  const earliest = flags & has.labels ? 3 : flags & (has.nonce | has.payload) ? 2 : 1;
  const extras = [...(earliest >= 2 ? [...nonce, ...sized(payload)] : []), ...(earliest === 3 ? sized(labels) : [])];
  return {
    epoch,
    edit,
    payload: base64Of(payload),
    labels: labels.length > 0 ? textOf(labels).split(" ") : [],
    body: fields.rest,
    hashed: Uint8Array.of((earliest << 4) | kinds.post, ...author, ...extras, ...fields.rest),
  };
}

/** @type {(bytes: Uint8Array) => string} */
function timeOf(bytes) {
  const microseconds = new Fields(bytes).number(8);
  const seconds = new Date(microseconds / 1000).toISOString().slice(0, "2000-01-01T00:00:00".length);
  return `${seconds}.${String(microseconds % 1e6).padStart(6, "0")}Z`;
}

/** @type {(record: Record) => {time: string, text: string, edited?: string}} */
export function readPost({ body, edit }) {
  const fields = new Fields(body);
  const time = timeOf(fields.take(16)); // and the salt
  return { time, text: textOf(fields.rest), ...(edit && { edited: timeOf(edit.time) }) };
}

/**
 * Returns the epoch of a purge or an announcement that covers a post's date, and 0 for any other tombstone.
 * @type {(tombstone: Record, post: Record) => number}
 */
export function epochOver({ author, body }, post) {
  const fields = new Fields(body);
  const [epoch, , label, until] = [fields.number(8), fields.take(12), fields.take(5), fields.number(7)];
  const isPurge = ["swept", "until", "begun", "leapt"].includes(String.fromCharCode(...label)) && epoch < 1024;
  return isPurge && author === post.author && new Fields(post.body).number(8) < until ? epoch : 0;
}

/** The most homes that a retraction names. */
const maxSpared = 480;

/** @type {(term: string) => Promise<string>} */
async function homeOf(term) {
  const home = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(`word\0\x01${term}`)), 0, 8);
  home[7] &= ~3;
  return hexOf(home);
}

/**
 * Tells whether a message is the second that the author of an edit signs. That deletes the post's earlier versions, but
 * must not do so under the edit's own terms: a gateway could publish it alone.
 * @type {(message: Uint8Array, signed: Uint8Array, terms: string[]) => Promise<boolean>}
 */
export async function isRetractionOf(message, signed, terms) {
  const record = readRecord(signed);
  if (!record.edit) return false;
  const head = signed.slice(0, authorAt + 32);
  head[authorAt - 1] = (4 << 4) | kinds.tombstone;
  const { nonce, time } = record.edit;
  const start = Uint8Array.of(...head, ...nonce, 0, 0, ...(await idBytes(record)), ...time, ...record.body.subarray(8, 16));
  const spared = new Set(hexOf(message.subarray(start.length)).match(/.{16}/g));
  const homes = await Promise.all(terms.slice(0, maxSpared).map(homeOf));
  return hexOf(message).startsWith(hexOf(start)) && homes.every((home) => spared.has(home));
}

const profileFields = /** @type {const} */ (["username", "display_name", "bio", "payload"]);

/** @type {(record: Record) => {counter: number, value: Uint8Array}[]} */
function fieldsOf({ body, counters, payload }) {
  const fields = new Fields(body);
  const version = counters ? 0 : fields.number(8);
  const values = [fields.sized(), fields.sized(), fields.rest, bytesOf(payload)];
  return values.map((value, i) => ({ counter: counters?.[i] ?? version, value }));
}

/**
 * Reads one version of a profile, or merges several. In each field the highest counter wins, and then the lowest bytes.
 * @param {Record[]} versions
 * @returns {{version: number, counters: number[], username: string, display_name: string, bio: string, payload: string}}
 */
export function readProfile(...versions) {
  const winners = versions.map(fieldsOf).reduce((best, other) =>
    best.map((a, i) => {
      const b = other[i];
      return b.counter > a.counter || (b.counter === a.counter && hexOf(b.value) < hexOf(a.value)) ? b : a;
    }),
  );
  const counters = winners.map(({ counter }) => counter);
  const [username, display_name, bio] = winners.slice(0, 3).map(({ value }) => textOf(value));
  return { version: Math.max(...counters), counters, username, display_name, bio, payload: base64Of(winners[3].value) };
}

/** @type {(post: Record) => Promise<string>} */
export const postID = async (post) => idOf(await idBytes(post));

/** @type {(post: Record) => Promise<Uint8Array>} */
async function idBytes({ body, hashed = new Uint8Array(), epoch, edit }) {
  /** @type {(bytes: Uint8Array) => Promise<Uint8Array>} */
  const hash = async (bytes) => new Uint8Array(await crypto.subtle.digest("SHA-256", bytes.slice()), 0, 16);
  let sum = edit?.hash ?? (await hash(hashed));
  if (epoch && !edit) {
    sum = await hash(Uint8Array.of(...sum, epoch >> 8, epoch & 255));
    sum.set([sum[0], sum[1], sum[2], sum[3] ^ (epoch >> 8), sum[4] ^ (epoch & 255)], 7);
  }
  const author = await hash(hashed.subarray(1, 33));
  return Uint8Array.of(...body.subarray(0, 8), ...author.subarray(0, 12), ...sum.subarray(0, 12));
}

/** @type {(signed: Uint8Array<ArrayBuffer>, signature: Uint8Array<ArrayBuffer>) => Promise<boolean>} */
export async function isSignedByItsAuthor(signed, signature) {
  const author = await crypto.subtle.importKey("raw", signed.slice(authorAt, authorAt + 32), "Ed25519", false, [
    "verify",
  ]);
  return crypto.subtle.verify("Ed25519", author, signature, signed);
}

/** The y of each of the curve's points of small order, as a signature holds it. */
const smallOrder = [
  "00".repeat(32),
  "01".padEnd(64, "0"),
  `ec${"ff".repeat(30)}7f`,
  "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
  "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
];

/**
 * Peers take a signature whose R has small order, and some runtimes do not. No ordinary signer makes one.
 * @type {(signature: Uint8Array) => boolean}
 */
export const isDisputed = (signature) =>
  smallOrder.includes(hexOf(Uint8Array.of(...signature.subarray(0, 31), signature[31] & 0x7f)));

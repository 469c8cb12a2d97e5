// Searches through a running peer and checks every signature, with Node.js 18 or later alone.
//
//   node search.mjs PEER_DIR QUERY...
import { createPublicKey, verify } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";

async function search(dir, query) {
  const read = (name) => readFileSync(join(dir, name), "utf8").trim();
  const response = await fetch(`http://${read("api-address")}/v1/search?${new URLSearchParams({ q: query })}`, {
    headers: { Authorization: `Bearer ${read("api-token")}` },
  });
  const body = await response.json();
  if (!response.ok) throw new Error(`${body.error.code}: ${body.error.message}`);
  return body;
}

// The layout is under "Records" in docs/design/protocol.md.
function contentOf(signed) {
  const kindAt = 22, headerBytes = 55, timeAndSaltBytes = 16;
  const has = { epoch: 1, nonce: 2, payload: 4, labels: 8, edit: 16 };
  const format = signed[kindAt] >> 4;
  const earlier = { 1: 0, 2: has.nonce | has.payload, 3: has.nonce | has.payload | has.labels };
  const flags = earlier[format] ?? signed[headerBytes + 1];
  let end = headerBytes + (format === 4 ? 2 : 0) + (flags & has.epoch ? 2 : 0) + (flags & has.nonce ? 8 : 0);
  const nextField = () => {
    const start = end + 2;
    end = start + signed.readUInt16BE(end);
    return signed.subarray(start, end);
  };
  const payload = flags & has.payload ? nextField() : Buffer.alloc(0);
  const labels = flags & has.labels ? nextField().toString() : "";
  if (flags & has.edit) end += 20;
  return { payload, labels, text: signed.subarray(end + timeAndSaltBytes) };
}

function isGenuine(post) {
  const x = Buffer.from(post.author, "hex").toString("base64url");
  const author = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
  const signed = Buffer.from(post.signed, "base64");
  const { payload, labels, text } = contentOf(signed);
  return (
    text.equals(Buffer.from(post.text)) &&
    labels === (post.labels ?? []).join(" ") &&
    payload.equals(Buffer.from(post.payload ?? "", "base64")) &&
    verify(null, signed, author, Buffer.from(post.signature, "base64"))
  );
}

// Strangers wrote this text, so its control characters must not reach the terminal.
const printable = (text) => text.replace(/[\p{Cc}\p{Bidi_Control}]/gu, " ");

try {
  const [dir, ...words] = process.argv.slice(2);
  if (!words.length) throw new Error("usage: node search.mjs PEER_DIR QUERY...");
  const answer = await search(dir, words.join(" "));
  for (const post of answer.results) {
    if (isGenuine(post)) {
      console.log(`verified ${post.author.slice(0, 16)} ${printable(post.text)}`);
    } else {
      // Some runtimes refuse a few signatures that peers take, and one author must not hide the rest.
      console.error(`post ${printable(post.id)} is forged, or cannot be checked here`);
      process.exitCode = 1;
    }
  }
  if (answer.partial) console.error("partial: there may be more matches");
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
}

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

// The layout is under "Records" in docs/protocol.md.
function contentOf(signed) {
  const kindAt = 22, headerBytes = 55, nonceBytes = 8, timeAndSaltBytes = 16, postWithExtra = 0x21;
  let start = headerBytes, end = headerBytes;
  if (signed[kindAt] === postWithExtra) {
    start += nonceBytes + 2;
    end = start + signed.readUInt16BE(start - 2);
  }
  return { payload: signed.subarray(start, end), text: signed.subarray(end + timeAndSaltBytes) };
}

function isGenuine(post) {
  const x = Buffer.from(post.author, "hex").toString("base64url");
  const author = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
  const signed = Buffer.from(post.signed, "base64");
  const { payload, text } = contentOf(signed);
  return (
    text.equals(Buffer.from(post.text)) &&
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
    if (!isGenuine(post)) throw new Error(`post ${post.id} is forged`);
    console.log(`verified ${post.author.slice(0, 16)} ${printable(post.text)}`);
  }
  if (answer.partial) console.error("partial: there may be more matches");
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
}

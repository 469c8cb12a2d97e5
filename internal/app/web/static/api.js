// Calls the peer's HTTP API.
import { isProven } from "./proof.js";

// Session storage belongs to this tab and this port. A cookie would go to every port of the host.
const tokenKey = "murmur-token";

export const hasToken = () => sessionStorage.getItem(tokenKey) !== null;

export const setToken = (token) => sessionStorage.setItem(tokenKey, token);

/** code is one of the API's, or "unreachable". retryAfter is in seconds, and comes with a refusal by the rate or by a busy peer. */
export class APIError extends Error {
  constructor({ code, message, retry_after, overtaken }) {
    super(message);
    this.code = code;
    this.retryAfter = retry_after;
    this.isOvertaken = overtaken;
  }
}

const unreachable = () => new APIError({ code: "unreachable", message: "your peer does not answer" });

/** @param {unknown} error @returns {APIError} */
const asAPIError = (error) => (error instanceof APIError ? error : unreachable());

/** Passes on the error of a step that can have changed nothing. @param {unknown} error */
export function asHarmless(error) {
  throw Object.assign(asAPIError(error), { isHarmless: true });
}

// A peer sends something on a stream every 15 s.
const silenceMs = 35_000;

// Well past the 2 s in which a peer answers, since making a key can take a slow device a while.
const timeoutMs = { GET: 10_000, other: 120_000 };

/** Comes before every request, since a hidden tab does not notice that its peer has stopped. */
async function demandProof(token, signal) {
  if (!crypto.subtle) return; // a browser offers it only on a page from localhost
  if (!(await isProven(token, AbortSignal.any([signal, AbortSignal.timeout(timeoutMs.GET)])))) throw unreachable();
}

async function open(method, path, { query, body, signal }) {
  const token = sessionStorage.getItem(tokenKey);
  await demandProof(token, signal).catch(asHarmless);
  const response = await fetch(query ? `${path}?${new URLSearchParams(query)}` : path, {
    method,
    signal,
    redirect: "error",
    headers: {
      Authorization: `Bearer ${encodeURIComponent(token)}`,
      ...(body && { "Content-Type": "application/json" }),
    },
    body: body && JSON.stringify(body),
  });
  if (!response.ok) throw new APIError((await response.json()).error);
  return response;
}

/** Returns the reply's JSON, or throws an APIError. */
export async function call(method, path, { query, body, signal } = {}) {
  const timeout = AbortSignal.timeout(method === "GET" ? timeoutMs.GET : timeoutMs.other);
  try {
    const response = await open(method, path, { query, body, signal: signal ? AbortSignal.any([signal, timeout]) : timeout });
    return await response.json();
  } catch (error) {
    if (method === "GET") asHarmless(error);
    throw asAPIError(error);
  }
}

/** Yields the lines of a reply, until it ends or has been silent for too long. */
async function* linesOf(path, query, signal, patienceMs) {
  const silent = new AbortController();
  const inTime = (step) => {
    const timer = setTimeout(() => silent.abort(), patienceMs);
    return step.finally(() => clearTimeout(timer));
  };
  const response = await inTime(open("GET", path, { query, signal: AbortSignal.any([signal, silent.signal]) }));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let chunk, rest = ""; !(chunk = await inTime(reader.read())).done; ) {
    const lines = (rest + chunk.value).split("\n");
    rest = lines.pop();
    yield* lines;
  }
}

/**
 * Passes on each server-sent event of a live search, until the stream ends or falls silent.
 * EventSource cannot do this job, as it cannot send the token in a header.
 */
export async function follow(query, signal, onEvent) {
  let event = "";
  for await (const line of linesOf("/v1/search/live", query, signal, silenceMs)) {
    signal.throwIfAborted();
    if (line.startsWith("event: ")) event = line.slice("event: ".length);
    if (line.startsWith("data: ")) onEvent(event, JSON.parse(line.slice("data: ".length)));
  }
}

/** An error's message as a sentence. */
export const explain = ({ message }) => `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;

const refusals = ["invalid", "unauthorized", "forbidden", "not_found", "conflict", "too_large", "rate_limited"];

/** After any other error a write may have been made all the same. */
export const isRefusal = ({ code, isHarmless }) => isHarmless || refusals.includes(code);

export const notConfirmed = "Not confirmed: it may have gone through.";

/** The words for a write that ended in an error. ifRefused, such as "Not saved.", is said only if that is certain. */
export const whyFailed = (error, ifRefused) => `${isRefusal(error) ? ifRefused : notConfirmed} ${explain(error)}`;

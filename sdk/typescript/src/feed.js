// Reading the change feed. When its stream breaks off, it goes on from the last line, at any worker.

"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const { GapError, RefusedError, UnknownError, checkName } = require("./answers.js");
const { fromJson } = require("./json.js");
const { PASSING_CODES } = require("./workers.js");

const RESUME_PAUSE_MS = 200;
/** A worker sends an empty line this often, and is left if it is silent for a few times as long. */
const HEARTBEAT_MS = 1000;
const SILENCE_MS_MAX = 4000;
/** Asks for a last line, since a proxy may hide that a stream broke off. An older worker gives none. */
const MARKED = "end=marked";

/**
 * @param {import("./workers.js").Workers} workers @param {number} timeoutMs
 * @param {import("../client.js").ChangesOptions} options
 */
async function* readFeed(workers, timeoutMs, { after, prefix, share, follow, signal, ...times }) {
  let deadline = Infinity;
  while (!signal?.aborted) {
    const request = {
      ...requestFor({ after, ...timesOf(times), prefix, share, follow: `${Boolean(follow)}` }),
      signal,
    };
    let isWhole = true;
    for await (const lines of attempt(workers, request, timeoutMs)) {
      if (signal?.aborted) return;
      if (lines instanceof Error) {
        deadline = Math.min(deadline, performance.now() + timeoutMs);
        if (!follow && performance.now() >= deadline) throw lines;
        isWhole = false;
        break;
      }
      for (const line of lines) {
        if (signal?.aborted) return;
        if (line.gap) throw gapError(line);
        [after, deadline] = [line.cursor, Infinity];
        yield line;
      }
    }
    if (isWhole && !follow) return;
    await sleep(RESUME_PAUSE_MS);
  }
}

/** @param {import("../client.js").HistoryOptions} options */
function timesOf({ sinceMs, untilMs }) {
  const [since, until] = [sinceMs, untilMs].map((it) =>
    it === undefined ? it : `${Math.floor(it)}`,
  );
  return { since_unix_ms: since, until_unix_ms: until };
}

/** @param {Record<string, string | undefined>} options */
function queryOf(options) {
  const query = Object.entries(options).flatMap(([name, value]) => {
    if (value === undefined) return [];
    checkName(name, value);
    return `${name}=${encodeURIComponent(value)}`;
  });
  return query.join("&");
}

/** @param {Record<string, string | undefined>} options */
function requestFor(options) {
  const headers = {
    accept: `application/jsonl; ${MARKED}, */*`,
    "leaseflow-heartbeat-ms": String(HEARTBEAT_MS),
  };
  return { method: "GET", path: `/v1/changes?${queryOf(options)}`, headers, reads: "changes" };
}

/**
 * The lines of one stream, a few at a time, and last any error that may pass.
 * @param {import("./workers.js").Workers} workers @param {import("./worker.js").Request} request
 * @param {number} timeoutMs @returns {AsyncGenerator<any[] | Error>}
 */
async function* attempt(workers, request, timeoutMs) {
  try {
    yield* linesOf((await workers.settle(request, timeoutMs)).changes, request.signal);
  } catch (/** @type {any} */ error) {
    if (error instanceof RefusedError && !PASSING_CODES.includes(error.code)) throw error;
    yield new UnknownError("unavailable", `the feed broke off: ${error.message}`);
  }
}

/** @param {import("node:http").IncomingMessage} response @param {AbortSignal} [signal] */
async function* linesOf(response, signal) {
  const hangUp = () => void response.destroy(new Error("its worker fell silent"));
  let [timer, rest] = [setTimeout(hangUp, SILENCE_MS_MAX), ""];
  let last;
  signal?.addEventListener("abort", hangUp);
  try {
    for await (const chunk of response.setEncoding("utf8")) {
      // The time that the reader takes is no silence.
      clearTimeout(timer);
      const texts = chunk.split("\n");
      texts[0] = rest + texts[0];
      rest = texts.pop();
      const lines = texts.filter(Boolean).map(fromJson);
      last = lines.at(-1) ?? last;
      yield lines.filter((/** @type {any} */ line) => !line.end);
      timer = setTimeout(hangUp, SILENCE_MS_MAX);
    }
    const isMarked = response.headers["content-type"]?.includes(MARKED);
    if (rest || !(isMarked ? last?.end : last?.resolved)) throw new Error("it was cut short");
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", hangUp);
  }
}

/** @param {any} line */
function gapError({ cursor, gap }) {
  const message = `the feed may lack commits from ${gap.from} to ${gap.to}, since ${gap.reason}`;
  return new GapError("gap", `${message}; begin again with an export`, { cursor });
}

module.exports = { queryOf, readFeed, timesOf };

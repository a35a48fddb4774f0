// One call of a loop that goes on through any outage.

"use strict";

const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const { UnknownError } = require("./answers.js");
const { PASSING_CODES } = require("./workers.js");

const RETRY_PAUSE_MS = 500;

/**
 * Makes a call, and gives it up `graceMs` after `signal`. It pauses after an error that will
 * pass, and throws any other.
 * @param {AbortSignal | undefined} signal @param {number} graceMs
 * @param {(stop: AbortSignal) => Promise<any>} call
 */
async function outlast(signal, graceMs, call) {
  const stop = new AbortController();
  /** @type {NodeJS.Timeout | undefined} */
  let timer;
  const beginGrace = () => (timer = setTimeout(() => stop.abort(), graceMs));
  const pause = (/** @type {any} */ error) => {
    if (!(error instanceof UnknownError || PASSING_CODES.includes(error.code))) throw error;
    return sleep(RETRY_PAUSE_MS, undefined, { signal: stop.signal });
  };
  if (signal?.aborted) beginGrace();
  signal?.addEventListener("abort", beginGrace);
  try {
    // The call may be waiting for a greeting, which others share and so cannot be stopped.
    const stopped = once(stop.signal, "abort").then(() => {});
    return await Promise.race([stopped, call(stop.signal).catch(pause)]);
  } catch (error) {
    if (!stop.signal.aborted) throw error;
  } finally {
    signal?.removeEventListener("abort", beginGrace);
    clearTimeout(timer);
  }
}

module.exports = { outlast };

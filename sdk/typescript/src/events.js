// A loop over a topic's events. `leaseMs` bounds one event, however many the loop has taken.
//
// The loop takes about a second's work, under a lease that is longer than `leaseMs` by the time that
// it lets events wait. It gives an event out only within that time, so each has `leaseMs` left.
// It releases the events that it has not reached by then, for any consumer to take.
//
// A handler may block the thread, so the loop reads the clock at each step, and relies on no timer.

"use strict";

const { Acks } = require("./acks.js");
const { RefusedError } = require("./answers.js");
const { outlast } = require("./outlast.js");

const MAX_DEFAULT = 10_000;
const LEASE_MS_DEFAULT = 30_000;
const LEASE_MS_MAX = 12 * 3600 * 1000;
/** A loop takes what it can handle in this time. */
const WORK_MS = 1000;
/** A few quick events say little about the next thousand. */
const GROWTH_MAX = 8;
/** How long after it was asked for an event may be given out. A slow cluster needs more. */
const [WAIT_MS_MIN, WAIT_MS_MAX] = [1500, 60_000];
/** For the acknowledgement to arrive, and for the error of the store's clock. */
const MARGIN_MS = 500;

/**
 * @param {import("./acks.js").Call} call
 * @param {(max: number, leaseMs: number, stop: AbortSignal) => Promise<any>} receive
 * @param {import("../client.js").EventsOptions} options
 */
async function* readEvents(call, receive, options) {
  const { max = MAX_DEFAULT, leaseMs = LEASE_MS_DEFAULT, signal } = options;
  checkRange("max", max, 1, MAX_DEFAULT);
  checkRange("leaseMs", leaseMs, 1, LEASE_MS_MAX);
  const acks = new Acks(call, signal);
  let [size, waitMs] = [1, WAIT_MS_MIN];
  try {
    while (!signal?.aborted) {
      const handled = await acks.send();
      if (signal?.aborted) break;
      const ageMs = stopwatch();
      const wholeMs = Math.min(leaseMs + waitMs + MARGIN_MS, LEASE_MS_MAX);
      const answer = await outlast(acks.signal, 0, (stop) => receive(size, wholeMs, stop));
      /** @type {import("../client.js").Event[]} */
      const events = answer?.events.filter((/** @type {any} */ it) => !handled.has(it.id)) ?? [];
      if (events.length === 0) continue;
      const tookMs = ageMs();
      let given = 0;
      try {
        while (given < events.length && !signal?.aborted && ageMs() < waitMs) {
          const beganMs = performance.now();
          yield* giveOut(events[given++], acks);
          if (acks.isOverdue(beganMs)) await acks.hurry();
        }
      } finally {
        acks.release(events.slice(given), answer.receipt);
      }
      const fitting = Math.floor((given * WORK_MS) / Math.max(ageMs() - tookMs, 1));
      size = Math.max(1, Math.min(fitting, Math.max(size, given * GROWTH_MAX), max));
      waitMs = Math.min(Math.max(Math.ceil(2 * tookMs) + WORK_MS, WAIT_MS_MIN), WAIT_MS_MAX);
    }
  } finally {
    await acks.sendLast();
  }
}

/**
 * Acknowledges the event if the loop goes past it, unless its handler has asked for a retry.
 * @param {import("../client.js").Event} event @param {Acks} acks
 */
function* giveOut(event, acks) {
  const { id, attempt } = event;
  let isInHand = true;
  /** @type {number | undefined} */
  let retryMs;
  const retryIn = (/** @type {number} */ ms) => {
    if (!isInHand) throw new TypeError("retryIn must be called before the loop goes on");
    retryMs = checkRange("retryIn's milliseconds", Math.ceil(ms), 0, LEASE_MS_MAX);
  };
  try {
    yield Object.defineProperty(event, "retryIn", { value: retryIn });
    if (retryMs === undefined) acks.add(id);
  } finally {
    isInHand = false;
    if (retryMs !== undefined) acks.retry({ id, attempt }, retryMs);
  }
}

/** The steady clock stops while a machine sleeps, and the wall clock may be set back. */
function stopwatch() {
  const [steadyMs, wallMs] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steadyMs, Date.now() - wallMs);
}

/** @param {string} what @param {number} number @param {number} least @param {number} most */
function checkRange(what, number, least, most) {
  if (Number.isInteger(number) && least <= number && number <= most) return number;
  throw new RefusedError("bad_request", `${what} must be a whole number from ${least} to ${most}`);
}

module.exports = { readEvents };

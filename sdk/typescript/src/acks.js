// What one loop has to tell a worker about its events, until a worker has confirmed that.
//
// Each call is retried by itself, beside the loop, since it may need a part of the store that is out.

"use strict";

const { setMaxListeners } = require("node:events");
const { outlast } = require("./outlast.js");

/** Events that a loop goes past within this time share one acknowledgement. */
const GATHER_MS = 25;
/** How long a loop that may block its thread waits for an acknowledgement between two events. */
const HURRY_WAIT_MS = 100;
/** How long a loop waits for an acknowledgement before it receives again. */
const ACK_WAIT_MS = 1000;
/** With so many calls unconfirmed, it waits until one is through. One delivery may make 60. */
const UNCONFIRMED_MAX = 128;
/** How long a loop's last acknowledgement may outlast its signal. */
const PARTING_ACK_MS = 750;

/** @typedef {(verb: string, body: object, stop: AbortSignal) => Promise<unknown>} Call */
/** @typedef {{ verb: "ack" | "lease" | "release", body: any }} Report */
/** @typedef {{ id: string, attempt: number }} Held */

class Acks {
  #call;
  #signal;
  #life = new AbortController();
  #end = () => this.#life.abort();
  /** @type {string[]} */
  #passed = [];
  /** By their delay. @type {Map<number, Held[]>} */
  #retries = new Map();
  /** @type {Report[]} */
  #releases = [];
  /** @type {NodeJS.Timeout | undefined} */
  #timer;
  #timerSetMs = 0;
  /** @type {Map<Report, Promise<void>>} */
  #unconfirmed = new Map();
  /** The calls that the loop has yet to wait for. @type {Promise<void>[]} */
  #recent = [];
  /** One that will not pass. @type {unknown} */
  #error;

  /** @param {Call} call @param {AbortSignal} [signal] */
  constructor(call, signal) {
    this.#call = call;
    this.#signal = signal;
    setMaxListeners(Infinity, this.#life.signal);
    signal?.addEventListener("abort", this.#end);
  }

  /** Follows the caller's, on which a second listener for each loop would draw Node's warning. */
  get signal() {
    return this.#life.signal;
  }

  /**
   * Whether the last event was slow, or the timer is late. Either way the thread may be blocked.
   * @param {number} beganMs when that event was given out
   */
  isOverdue(beganMs) {
    return performance.now() > Math.min(beganMs, this.#timerSetMs + GATHER_MS) + GATHER_MS;
  }

  /** @param {string} id */
  add(id) {
    this.#passed.push(id);
    this.#flushSoon();
  }

  /** @param {Held} event @param {number} delayMs */
  retry(event, delayMs) {
    if (!this.#retries.get(delayMs)?.push(event)) this.#retries.set(delayMs, [event]);
    this.#flushSoon();
  }

  /** @param {Held[]} events @param {number} [receipt] */
  release(events, receipt) {
    if (events.length === 0) return;
    this.#releases.push({ verb: "release", body: { ids: events.map(({ id }) => id), receipt } });
  }

  /** Sends what has gathered, and gives it a moment to leave before a handler can block the thread. */
  async hurry() {
    await within(HURRY_WAIT_MS, this.#flush());
    if (this.#error) throw this.#error;
  }

  /** Returns when the loop may receive again, with the ids that it must then pass over. */
  async send() {
    this.#flush();
    await within(ACK_WAIT_MS, this.#recent.splice(0));
    if (this.#unconfirmed.size >= UNCONFIRMED_MAX) await Promise.race(this.#unconfirmed.values());
    if (this.#error) throw this.#error;
    const acks = [...this.#unconfirmed.keys()].filter(({ verb }) => verb === "ack");
    return new Set(acks.flatMap(({ body }) => body.ids));
  }

  /** Tries each call once more. If that is lost, its events are only offered again. */
  async sendLast() {
    this.#signal?.removeEventListener("abort", this.#end);
    this.#end();
    const reports = [...this.#unconfirmed.keys(), ...this.#takeGathered()];
    if (reports.length === 0) return;
    await outlast(this.#signal, PARTING_ACK_MS, async (stop) => {
      setMaxListeners(Infinity, stop);
      const calls = reports.map((report) => this.#tell(report, stop));
      await Promise.allSettled(calls);
      await Promise.all(calls);
    });
  }

  #flushSoon() {
    if (this.#timer) return;
    this.#timer = setTimeout(() => this.#flush(), GATHER_MS);
    this.#timerSetMs = performance.now();
  }

  #flush() {
    return this.#takeGathered().map((report) => {
      const sending = this.#insist(report).catch((error) => void (this.#error = error));
      this.#unconfirmed.set(report, sending);
      this.#recent.push(sending);
      return sending;
    });
  }

  #takeGathered() {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    const reports = this.#releases.splice(0);
    const ids = this.#passed.splice(0);
    if (ids.length > 0) reports.push({ verb: "ack", body: { ids } });
    for (const [leaseMs, events] of this.#retries) {
      reports.push({ verb: "lease", body: { events, leaseMs } });
    }
    this.#retries.clear();
    return reports;
  }

  /** @param {Report} report */
  async #insist(report) {
    const { signal } = this.#life;
    while (!(await outlast(signal, 0, (stop) => this.#tell(report, stop)))) {
      if (signal.aborted) return;
    }
    this.#unconfirmed.delete(report);
  }

  /** @param {Report} report @param {AbortSignal} stop */
  async #tell({ verb, body }, stop) {
    try {
      await this.#call(verb, body, stop);
    } catch (error) {
      // Events that are not released come again when their leases end.
      if (verb !== "release") throw error;
    }
    return true;
  }
}

/** @param {number} timeoutMs @param {Promise<void>[]} calls */
async function within(timeoutMs, calls) {
  let timer;
  await Promise.race([
    Promise.all(calls),
    new Promise((wake) => (timer = setTimeout(wake, timeoutMs))),
  ]);
  clearTimeout(timer);
}

module.exports = { Acks };

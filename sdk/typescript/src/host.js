// The workers behind one URL: one for each address of its host.
//
// Each is still checked against the URL's name, and only the name server adds one. Nothing is sent
// to an address until it has answered as a worker does. So a wrong address is told from a lost
// answer, and certainly had no effects.

"use strict";

const dns = require("node:dns");
const { silence } = require("./answers.js");
const { GREETING_TIMEOUT_MS, IDLE_TIMEOUT_MS, within } = require("./worker.js");

const LOOKUP_INTERVAL_MS = 10_000;
const LOOKUP_INTERVAL_AFTER_FAILURE_MS = 1000;
/** How long an address has to itself, before the next is greeted beside it. */
const HEAD_START_MS = 250;

/** @typedef {import("./worker.js").Worker} Worker */
/** @typedef {import("./frames.js").Reply} Reply */

class Host {
  #named;
  /** The preferred one is first. @type {Worker[]} */
  #workers;
  /** It gives any failure. @type {Promise<Reply | undefined> | undefined} */
  #lookup;
  #lookedUpAt = -Infinity;
  /** The addresses that were known before a rest, until the lookup after it ends. @type {string[]} */
  #rested = [];

  /** @param {Worker} named */
  constructor(named) {
    this.#named = named;
    this.#workers = named.address ? [named] : [];
  }

  /** Whether any of its addresses ever has. */
  get hasAnswered() {
    return this.#named.hasUrlAnswered;
  }

  /** Whether it is waiting to hear if it still has the addresses that it knew. */
  get isWaking() {
    return this.#rested.length > 0;
  }

  /** @returns {readonly Worker[]} */
  get workers() {
    return this.#workers;
  }

  /** The worker that is `shift` after the preferred one, if it has answered. @param {number} shift */
  pick(shift) {
    this.#lookUpAfter(LOOKUP_INTERVAL_MS);
    const worker = this.#workers[shift % this.#workers.length];
    return worker?.hasAnswered ? worker : undefined;
  }

  /**
   * Greets one address after another from there, and gives the first to answer, or why none did.
   * @param {number} shift @param {number} deadline
   * @returns {Promise<{ worker?: Worker, failure?: Reply }>}
   */
  async reach(shift, deadline) {
    /** By worker, and for the lookup by this host. @type {Map<Worker | Host, Reply | undefined>} */
    const failures = new Map();
    const pending = new Set();
    let end = 0;
    /** @param {Worker | Host} asked @param {string} place @param {Promise<Reply | undefined>} answer */
    const begin = (asked, place, answer) => {
      failures.set(asked, silence("refused", place));
      /** @type {Promise<unknown>} */
      const noted = answer.then((it) => pending.delete(noted) && failures.set(asked, it));
      pending.add(noted);
      end = Math.min(deadline, performance.now() + GREETING_TIMEOUT_MS);
    };
    if (this.#lookup) begin(this, this.#named.url, this.#lookup);
    for (;;) {
      const split = shift % this.#workers.length || 0;
      const inTurn = [...this.#workers.slice(split), ...this.#workers.slice(0, split)];
      const next = inTurn.find((it) => !failures.has(it));
      const worker = inTurn.find((it) => it.hasAnswered && (it === next || failures.has(it)));
      if (worker) {
        if (!this.#workers[0].hasAnswered) this.#turn(this.#workers.indexOf(worker));
        return { worker };
      }
      if (next) begin(next, next.place, next.greet());
      const leftMs = end - performance.now();
      if (pending.size === 0 || !(leftMs > 0)) break;
      await within(Math.min(leftMs, HEAD_START_MS), Promise.race(pending));
    }
    const bodies = [...failures.values()].flatMap((it) => it?.body ?? []);
    const code = bodies.some((it) => it.code === "timeout") ? "timeout" : "unavailable";
    const message = bodies.map((it) => it.message).join(", or at ");
    return { failure: { body: { status: "refused", code, message } } };
  }

  /** Requests that fail together move the preference only once. @param {Worker} [worker] */
  moveOnFrom(worker) {
    if (worker) worker.failedAt = performance.now();
    if (worker === this.#workers[0]) this.#turn(1);
    if (this.#workers.length > 0) this.#lookUpAfter(LOOKUP_INTERVAL_AFTER_FAILURE_MS);
  }

  /** The worker that knows itself by `url`, if it is one of these. @param {string} url */
  find(url) {
    const isThere = (/** @type {Worker} */ it) => it.url === url || it.addressUrl === url;
    if (url !== this.#named.url && !this.#workers.some(isThere)) return undefined;
    this.#lookUpAfter(LOOKUP_INTERVAL_MS);
    const found = this.#workers.filter(isThere);
    return found.find((it) => it.hasAnswered) ?? found[randomBelow(found.length)];
  }

  /** @param {number} places */
  #turn(places) {
    this.#workers.push(...this.#workers.splice(0, places));
  }

  /** No call waits for a lookup while there are addresses, and one that fails leaves them. @param {number} intervalMs */
  #lookUpAfter(intervalMs) {
    if (this.#named.address || this.#lookup) return;
    const ageMs = performance.now() - this.#lookedUpAt;
    if (ageMs < intervalMs && this.#workers.length > 0) return;
    const known = this.#workers.map((it) => `${it.address}`);
    // After so long a rest the name may have moved, so calls wait to hear.
    if (ageMs > IDLE_TIMEOUT_MS) {
      const rested = this.#workers.filter((it) => it.sighting.isKnown);
      this.#adopt([]);
      this.#rested = rested.map((it) => `${it.address}`);
    }
    this.#lookup = dns.promises
      .lookup(this.#named.name, { all: true })
      .then((found) => void this.#adopt(found.map((it) => it.address)))
      .catch((error) => {
        this.#adopt(known);
        return silence("refused", this.#named.url, error.message);
      })
      .finally(() => ([this.#lookup, this.#lookedUpAt] = [undefined, performance.now()]));
  }

  /**
   * A new worker takes a random place, so each gets its share of the running clients. The
   * connections to one that has gone close once they are idle.
   * @param {string[]} addresses
   */
  #adopt(addresses) {
    const unknown = new Set(addresses);
    const workers = this.#workers.filter((it) => unknown.delete(`${it.address}`));
    for (const address of unknown) {
      const worker = this.#named.at(address);
      worker.sighting.wasKnown = this.#rested.includes(address);
      workers.splice(randomBelow(workers.length + 1), 0, worker);
    }
    for (const it of this.#workers) if (!workers.includes(it)) it.failedAt = performance.now();
    [this.#workers, this.#rested] = [workers, []];
  }
}

/** @param {number} count */
function randomBelow(count) {
  return Math.floor(Math.random() * count);
}

module.exports = { Host };

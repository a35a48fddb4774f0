// Sending a request to one worker after another, until it has a lasting answer.
//
// Every request here can be repeated safely. Once any copy may have arrived,
// only an outcome settles it: a later refusal speaks for its own copy alone. So every failure leaves
// by `failure`, which is told of that doubt.

"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const { AddressError, RefusedError, UnknownError, silence } = require("./answers.js");
const { Home } = require("./home.js");
const { Routes } = require("./routes.js");

/** How long the first worker gets. It doubles, so that slow work still finishes. */
const PATIENCE_FIRST_MS = 1000;
/** A call's own timeout may be infinite, and Node makes any timer of over 24 days 1 ms. */
const PATIENCE_MAX_MS = 3_600_000;
/** Of a call's time, the most that its first worker gets. */
const FIRST_SHARE_MAX = 0.75;
const PAUSE_FIRST_MS = 5;
const PAUSE_MAX_MS = 500;
/** Overload outlasts a fault, and each retry adds to it. */
const OVERLOAD_PAUSE_FIRST_MS = 100;
const OVERLOAD_PAUSE_MAX_MS = 2000;
/**
 * A request leaves an overloaded worker after this many tries. The client stays, since
 * moving all of its keys is more work for a cluster that has too much.
 */
const OVERLOAD_TRIES = 3;
/** The retry budget: a bucket of tokens, of which each retry after `overloaded` that fails costs one. */
const TOKENS_AT_REST = 100;
const TOKENS_PER_OUTCOME = 0.1;
/** It drifts back to its rest in about this time, so a busy client has saved for a failover. */
const TOKEN_MEMORY_MS = 10_000;
const PASSING_CODES = ["overloaded", "unavailable", "timeout"];

/** @typedef {import("./host.js").Host} Host */
/** @typedef {import("./worker.js").Request | import("./frames.js").Operation} Request */

class Workers {
  #all;
  /** Staying with one worker keeps this client's keys together. Clients start apart. */
  #preferred;
  #routes;
  #home;
  #tokens = TOKENS_AT_REST;
  #driftedMs = performance.now();
  /**
   * The patience that these have lately needed. A loop that began each call afresh would hang up on
   * a slow cluster for ever.
   * @type {Map<string | undefined, number>}
   */
  #neededMs = new Map([
    ["events", 0],
    ["changes", 0],
    // A history waits for the archive's next cuts.
    ["lines", Infinity],
  ]);

  /** @param {Host[]} all */
  constructor(all) {
    this.#all = all;
    this.#preferred = Math.floor(Math.random() * all.length);
    this.#routes = new Routes(all);
    this.#home = new Home(all);
  }

  /**
   * @param {Request} request @param {number} timeoutMs
   * @returns {Promise<any>} the body of an answer that is neither refused nor unknown
   */
  async settle(request, timeoutMs, patienceMs = PATIENCE_FIRST_MS) {
    const deadline = performance.now() + timeoutMs;
    let [pauseMs, isInDoubt, hasMetSilence] = [PAUSE_FIRST_MS, false, false];
    let overloads = 0;
    const reads = "reads" in request ? request.reads : undefined;
    const neededMs = this.#neededMs.get(reads);
    if (neededMs)
      patienceMs = Math.max(patienceMs, Math.min(neededMs, timeoutMs * FIRST_SHARE_MAX));
    const signal = "signal" in request ? request.signal : undefined;
    let routed = "verb" in request ? this.#routes.choose(request) : undefined;
    /** @type {Map<Host, string> | undefined} */
    let failures;
    /** @type {any} */
    let body;
    /** A call in doubt stays with it. @type {string | undefined} */
    let cluster;
    for (;;) {
      const turn = Math.floor(overloads / OVERLOAD_TRIES);
      const host = this.#all[((routed?.index ?? this.#preferred) + turn) % this.#all.length];
      const shift = Math.floor(turn / this.#all.length);
      let worker = host.pick(shift);
      if (routed && turn === 0) worker = routed.worker;
      // With no token the last answer stands, for another pause.
      const isSent = overloads === 0 || this.#addTokens(-1);
      if (isSent) {
        const sentMs = reads ? performance.now() : 0;
        patienceMs = Math.min(patienceMs, PATIENCE_MAX_MS);
        /** @type {any} */
        let answer;
        if (!worker) ({ worker, failure: answer } = await host.reach(shift, deadline));
        if (worker && !isInDoubt && this.#home.passesOver(worker)) {
          answer = silence("refused", worker.place, "its cluster is closed");
        } else if (worker && isInDoubt && worker.holdsBack(request)) {
          answer = silence("refused", worker.place, "it has no batched connection");
        } else if (worker) {
          if (!isInDoubt || !cluster) cluster = this.#home.clusterAt(worker);
          try {
            answer = await worker.attempt(request, cluster, patienceMs, deadline);
          } catch (error) {
            if (!isInDoubt) throw error;
            throw failure(request, isInDoubt, "unavailable", `a retry failed: ${error}`);
          }
          cluster ??= worker.sighting.cluster;
        }
        if ("isNewId" in request) request.isNewId = false;
        signal?.throwIfAborted();
        if (answer.advice) this.#routes.learn(answer.advice);
        body = answer.body;
        // Finding no events is quick, and says nothing of how long it takes to lease some.
        if (body.changes || body.events?.length)
          this.#neededMs.set(reads, 2 * (performance.now() - sentMs));
      }
      if (body.status !== "refused" && body.status !== "unknown") {
        this.#addTokens(TOKENS_PER_OUTCOME + Number(overloads > 0));
        return body;
      }
      const { status, code, message, original } = body;
      // This refusal speaks for every copy, since the id belongs to another request.
      if (code === "id_reused") throw new RefusedError(code, message, { original });
      isInDoubt ||= status === "unknown";

      const isPassing = status === "unknown" || PASSING_CODES.includes(code);
      if (code === "overloaded") {
        overloads += Number(isSent);
        pauseMs = Math.min(Math.max(pauseMs, OVERLOAD_PAUSE_FIRST_MS), OVERLOAD_PAUSE_MAX_MS);
      } else if (isPassing) {
        this.#moveOnFrom(host);
        host.moveOnFrom(worker);
        if (worker) this.#home.noteFailure(worker);
        [routed, overloads, pauseMs] = [undefined, 0, Math.min(pauseMs, PAUSE_MAX_MS)];
      }
      failures ??= new Map();
      failures.set(host, message);
      const jitteredMs = pauseMs * (0.5 + Math.random() / 2);
      const isOutOfTime = !(performance.now() + jitteredMs < deadline);
      // Silence does not show that an address is wrong.
      hasMetSilence ||= code === "timeout";
      const hasTriedAll = failures.size === this.#all.length;
      // A cluster that has answered before is worth waiting for.
      const isUnmet = !this.#all.some((it) => it.hasAnswered);
      if (isUnmet && (isOutOfTime || (hasTriedAll && !hasMetSilence))) {
        throw failure(request, isInDoubt, "bad_address", unreachable(failures));
      }
      if (isOutOfTime || !isPassing) throw failure(request, isInDoubt, code, message);
      // A worker that has not been tried is no reason to wait.
      if (!hasTriedAll && !host.hasAnswered) continue;
      await sleep(jitteredMs, undefined, { signal });
      pauseMs *= 2;
      if (code === "timeout") patienceMs *= 2;
      if (code === "timeout" && neededMs !== undefined) this.#neededMs.set(reads, patienceMs);
    }
  }

  /** Does nothing if that would leave a debt. @param {number} change */
  #addTokens(change) {
    const nowMs = performance.now();
    const drift = Math.min((nowMs - this.#driftedMs) / TOKEN_MEMORY_MS, 1);
    this.#tokens += (TOKENS_AT_REST - this.#tokens) * drift;
    this.#driftedMs = nowMs;
    const isCovered = this.#tokens + change >= 0;
    if (isCovered) this.#tokens += change;
    return isCovered;
  }

  /** Requests that fail together move the preference only once. @param {Host} host */
  #moveOnFrom(host) {
    if (this.#all[this.#preferred] !== host) return;
    this.#preferred = (this.#preferred + 1) % this.#all.length;
  }
}

/** @param {Request} request @param {boolean} isInDoubt @param {string} code @param {string} message */
function failure(request, isInDoubt, code, message) {
  if (!isInDoubt) return new (code === "bad_address" ? AddressError : RefusedError)(code, message);
  const identity = "id" in request && { id: request.id, firstSentMs: request.firstSentMs };
  return new UnknownError(code, message, identity || {});
}

/** @param {Map<Host, string>} failures */
function unreachable(failures) {
  const advice = "check the address, and that the worker is running";
  return `cannot reach a worker at ${[...failures.values()].join(", or at ")}; ${advice}`;
}

module.exports = { PASSING_CODES, Workers };

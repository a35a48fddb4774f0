// Where runs end up, learned from the advice that comes with a forwarded one's answer.
//
// Any worker takes any request, so a wrong route costs a hop and nothing else. Advice
// counts only for a URL that the client was given, or an address of its host, so the token
// goes nowhere new.

"use strict";

const ROUTES_MAX = 1 << 16;
/** After this long a run goes its own way again, in case its key has cooled. */
const ROUTE_LIFETIME_MS = 20_000;
const SEARCHED_CHARACTERS_MAX = 1024;
const [QUOTE, BACKSLASH, COLON, ZERO, NINE] = Buffer.from('"\\:09');

/** @typedef {import("./worker.js").Worker} Worker */
/** @typedef {import("./host.js").Host} Host */
/** @typedef {{ index: number, worker: Worker, strength: number, learnedAt: number }} Route */

class Routes {
  #hosts;
  /** By workflow, member and value. @type {Map<string, Map<string, Map<string, Route>>>} */
  #learned = new Map();
  #count = 0;

  /** @param {Host[]} hosts */
  constructor(hosts) {
    this.#hosts = hosts;
  }

  /** @param {import("./frames.js").Advice} advice */
  learn({ workflow, member, value, url, strength }) {
    if (!url && this.#learned.get(workflow)?.get(member)?.delete(value)) this.#count -= 1;
    const wanted = url.replace(/\/$/, "");
    /** @type {Worker | undefined} */
    let worker;
    const index = this.#hosts.findIndex((host) => (worker = host.find(wanted)));
    if (!worker) return;
    if (this.#count >= ROUTES_MAX) [this.#learned, this.#count] = [new Map(), 0];
    const values = inner(inner(this.#learned, workflow), member);
    if (!values.has(value)) this.#count += 1;
    values.set(value, { index, worker, strength, learnedAt: performance.now() });
  }

  /**
   * The strongest route. A run never waits for a connection to its worker,
   * since others may reach a worker that this client cannot.
   * @param {import("./frames.js").Operation} operation
   */
  choose({ subject, args }) {
    const members = this.#learned.get(subject);
    if (!members || !args) return undefined;
    const staleAt = performance.now() - ROUTE_LIFETIME_MS;
    let values = members.get("");
    /** @type {Route | undefined} */
    let best;
    for (let at = 0, end = 0; at < Math.min(args.length, SEARCHED_CHARACTERS_MAX); at = end + 1) {
      end = endOfScalar(args, at);
      if (end === at) continue;
      const start = args.charCodeAt(at) === QUOTE ? at + 1 : at;
      if (args.charCodeAt(end + 1) === COLON) values = members.get(args.slice(start, end));
      else if (values) {
        const route = values.get(args.slice(start, end));
        if (!route || route.learnedAt <= Math.max(staleAt, route.worker.failedAt)) continue;
        if (!best || route.strength > best.strength) best = route;
      }
    }
    return best?.worker.isConnected() ? best : undefined;
  }
}

/**
 * Where the string or the digits that begin at `at` end. If neither does, that is `at`.
 * @param {string} json @param {number} at
 */
function endOfScalar(json, at) {
  if (json.charCodeAt(at) !== QUOTE) {
    while (json.charCodeAt(at) >= ZERO && json.charCodeAt(at) <= NINE) at++;
    return at;
  }
  for (at++; at < SEARCHED_CHARACTERS_MAX && json.charCodeAt(at) !== QUOTE; at++) {
    if (json.charCodeAt(at) === BACKSLASH) at++;
  }
  return at;
}

/** @template T @param {Map<string, Map<string, T>>} outer @param {string} name @returns {Map<string, T>} */
function inner(outer, name) {
  const map = outer.get(name) ?? new Map();
  outer.set(name, map);
  return map;
}

module.exports = { Routes };

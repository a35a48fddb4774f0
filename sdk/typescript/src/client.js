// The calls that a program makes. ../client.d.ts describes them.
//
// The package is CommonJS, which both `import` and `require` can load, and so Jest too.

"use strict";

const { randomUUID } = require("node:crypto");
const { setMaxListeners } = require("node:events");
const { AbortedError, AddressError, GapError, LeaseflowError } = require("./answers.js");
const { RefusedError, UnknownError, resultOf } = require("./answers.js");
const { RUN_OPTIONS, checkId, checkName, checkOptions, faultInOptions } = require("./answers.js");
const { eventIterator } = require("./event-iterator.js");
const { readEvents } = require("./events.js");
const { queryOf, readFeed, timesOf } = require("./feed.js");
const { Host } = require("./host.js");
const { toJson } = require("./json.js");
const { outlast } = require("./outlast.js");
const { TokenFile } = require("./token-file.js");
const { Worker, target } = require("./worker.js");
const { Workers } = require("./workers.js");

const URL_DEFAULT = "http://127.0.0.1:7400";
const TIMEOUT_MS_DEFAULT = 10_000;
/** Any other is left out, since tracing is no reason to fail a call. */
const TRACEPARENT = /^[!-~]{1,256}$/;
const PAGE_KEYS = 1000;
const TIME_OPTIONS = ["sinceMs", "untilMs", "timeoutMs"];
/** Within the time that a worker is given to answer. */
const RECEIVE_WAIT_MS = 500;
/** How long each request of a watch waits, and so how long a frozen worker goes unnoticed. */
const WATCH_WAIT_MS = 10_000;
const RECEIVE_OPTIONS = ["max", "leaseMs", "timeoutMs"];

/** @typedef {import("../client.js").CallOptions} CallOptions */
/** @typedef {import("../client.js").IdOptions} IdOptions */
/** @typedef {import("../client.js").ListOptions} ListOptions */

class Client {
  #workers;
  #timeoutMs;

  /** @param {import("../client.js").ClientOptions} options @param {unknown[]} surplus */
  constructor(options = {}, ...surplus) {
    if (typeof options !== "object" || Array.isArray(options) || options instanceof URL) {
      throw new TypeError("a client takes options, such as { urls }");
    }
    const fault = faultInOptions(
      options,
      ["urls", "token", "tokenFile", "caFile", "timeoutMs", "batching"],
      surplus,
    );
    if (fault) throw new TypeError(fault);
    const {
      urls = process.env.LEASEFLOW_URL || URL_DEFAULT,
      token = options.tokenFile ? undefined : process.env.LEASEFLOW_TOKEN,
      tokenFile: path = options.token ? undefined : process.env.LEASEFLOW_TOKEN_FILE,
      caFile = process.env.LEASEFLOW_CA,
      timeoutMs = TIMEOUT_MS_DEFAULT,
      batching = true,
    } = options;
    const list = typeof urls === "string" ? urls.split(",") : urls;
    if (list.length === 0) throw new AddressError("bad_address", "no worker's URL was given");
    if (token && path) throw new TypeError("give a token or a token file, and not both");
    const tokenFile = path ? new TokenFile(path) : undefined;
    this.#workers = new Workers(
      list.map((url) => new Host(new Worker(url.trim(), { token, tokenFile, caFile, batching }))),
    );
    this.#timeoutMs = timeoutMs;
  }

  /** @param {string} name @param {unknown} args @param {import("../client.js").RunOptions} options @param {unknown[]} surplus */
  async run(name, args, options = {}, ...surplus) {
    checkOptions(options, RUN_OPTIONS, surplus);
    // A caller's id may be old, and with a new time an id window would take it for a new request.
    const isNewId = options.id === undefined;
    const { id = randomUUID(), firstSentMs = isNewId ? Date.now() : undefined } = options;
    const { timeoutMs = this.#timeoutMs } = options;
    checkName("a workflow's name", name);
    checkId(id);
    const traceparent = options.traceparent?.match(TRACEPARENT)?.[0];
    const json = toJson(args);
    const run = { verb: "run", subject: name, args: json, id, firstSentMs, isNewId, traceparent };
    return resultOf(await this.#workers.settle(run, timeoutMs), id);
  }

  /** @param {string} name @param {unknown} args @param {import("../client.js").WatchOptions} options @param {unknown[]} surplus */
  async *watch(name, args, options = {}, ...surplus) {
    checkOptions(options, ["signal"], surplus);
    const { signal } = options;
    checkName("a query's name", name);
    const watch = { verb: "watch", subject: name, args: toJson(args), seen: "" };
    const poll = (/** @type {AbortSignal} */ stop) => {
      // Each attempt adds one.
      setMaxListeners(Infinity, stop);
      return this.#workers.settle({ ...watch, signal: stop }, WATCH_WAIT_MS, WATCH_WAIT_MS);
    };
    while (!signal?.aborted) {
      const answer = await outlast(signal, 0, poll);
      // A frame has the body as its value.
      const body = answer?.value ?? answer;
      if (!body || body.digest === watch.seen || signal?.aborted) continue;
      watch.seen = body.digest;
      yield resultOf(body);
    }
  }

  /** @param {string} key @param {CallOptions} options @param {unknown[]} surplus */
  async get(key, options = {}, ...surplus) {
    checkOptions(options, ["timeoutMs"], surplus);
    const { timeoutMs = this.#timeoutMs } = options;
    checkName("a key", key);
    return (await this.#workers.settle({ verb: "get", subject: key }, timeoutMs)).value;
  }

  /** @param {string} prefix @param {ListOptions} options @param {unknown[]} surplus */
  async *keys(prefix = "", options = {}, ...surplus) {
    for await (const page of this.#pages({ prefix }, options, surplus)) yield* page.keys;
  }

  /** @param {string} prefix @param {ListOptions} options @param {unknown[]} surplus */
  async *entries(prefix = "", options = {}, ...surplus) {
    for await (const { keys, values } of this.#pages(
      { prefix, values: "true" },
      options,
      surplus,
    )) {
      for (const [index, key] of keys.entries()) yield [key, values[index]];
    }
  }

  /** @param {Record<string, string>} listing @param {ListOptions} options @param {unknown[]} surplus */
  async *#pages(listing, options, surplus) {
    checkOptions(options, ["start", "reverse", "limit", "timeoutMs"], surplus);
    let { start, reverse, limit = Infinity, timeoutMs = this.#timeoutMs } = options;
    checkName("a prefix", listing.prefix);
    if (start !== undefined) checkName("start", start);
    let pageKeys = PAGE_KEYS;
    while (start !== null && limit > 0) {
      // `URLSearchParams` would take half of a surrogate pair for U+FFFD, and so for another name.
      const query = Object.entries({ ...listing, limit: Math.min(limit, pageKeys), start })
        .flatMap(([name, it]) => (it === undefined ? [] : `${name}=${encodeURIComponent(it)}`))
        .concat(reverse ? "reverse=true" : [])
        .join("&");
      const request = { method: "GET", path: `/v1/keys?${query}`, reads: "keys" };
      const page = await this.#workers.settle(request, timeoutMs);
      yield page;
      [start, limit] = [page.next, limit - page.keys.length];
      pageKeys = page.nextLimit ?? PAGE_KEYS;
    }
  }

  /** @param {string} id @param {IdOptions} [options] @param {unknown[]} surplus */
  async outcome(id, options, ...surplus) {
    const body = await this.#callId("outcome", id, options, surplus);
    return body.status ? body : undefined;
  }

  /** @param {string} id @param {IdOptions} [options] @param {unknown[]} surplus */
  async cancel(id, options, ...surplus) {
    return this.#callId("cancel", id, options, surplus);
  }

  /** @param {import("../client.js").ChangesOptions} options @param {unknown[]} surplus */
  async *changes(options = {}, ...surplus) {
    checkOptions(
      options,
      [...TIME_OPTIONS, "after", "prefix", "share", "follow", "signal"],
      surplus,
    );
    yield* readFeed(this.#workers, options.timeoutMs ?? this.#timeoutMs, options);
  }

  /** @param {string} key @param {import("../client.js").HistoryOptions} options @param {unknown[]} surplus */
  async *history(key, options = {}, ...surplus) {
    checkOptions(options, TIME_OPTIONS, surplus);
    checkName("a key", key);
    for (let after; after !== null;) {
      const query = queryOf({ name: key, ...timesOf(options), limit: `${PAGE_KEYS}`, after });
      const request = { method: "GET", path: `/v1/by-name/history?${query}`, reads: "lines" };
      const page = await this.#workers.settle(request, options.timeoutMs ?? this.#timeoutMs);
      yield* page.lines;
      after = page.next;
    }
  }

  /** @param {string} topic @param {import("../client.js").EventsOptions} options @param {unknown[]} surplus */
  events(topic, options = {}, ...surplus) {
    return eventIterator(() => this.#loop(topic, options, surplus));
  }

  /** @param {string} topic @param {import("../client.js").EventsOptions} options @param {unknown[]} surplus */
  async *#loop(topic, options, surplus) {
    checkOptions(options, [...RECEIVE_OPTIONS, "signal"], surplus);
    const { timeoutMs } = options;
    yield* readEvents(
      (verb, body, stop) => this.#callTopic(topic, verb, body, timeoutMs, stop),
      (max, leaseMs, stop) => this.#receive(topic, { max, leaseMs, timeoutMs }, stop),
      options,
    );
  }

  /** @param {string} topic @param {import("../client.js").ReceiveOptions} options @param {unknown[]} surplus */
  async receive(topic, options = {}, ...surplus) {
    checkOptions(options, RECEIVE_OPTIONS, surplus);
    return (await this.#receive(topic, options)).events;
  }

  /** @param {string} topic @param {import("../client.js").ReceiveOptions} options @param {AbortSignal} [signal] */
  #receive(topic, { max, leaseMs, timeoutMs }, signal) {
    const body = { max, leaseMs, waitMs: RECEIVE_WAIT_MS };
    return this.#callTopic(topic, "receive", body, timeoutMs, signal);
  }

  /** @param {string} topic @param {readonly import("./acks.js").Held[]} held @param {number} leaseMs @param {CallOptions} options @param {unknown[]} surplus */
  async lease(topic, held, leaseMs, options = {}, ...surplus) {
    checkOptions(options, ["timeoutMs"], surplus);
    const events = held.map(({ id, attempt }) => ({ id, attempt }));
    return (await this.#callTopic(topic, "lease", { events, leaseMs }, options.timeoutMs)).lost;
  }

  /** @param {string} topic @param {readonly string[]} ids @param {CallOptions} options @param {unknown[]} surplus */
  async ack(topic, ids, options = {}, ...surplus) {
    checkOptions(options, ["timeoutMs"], surplus);
    await this.#callTopic(topic, "ack", { ids }, options.timeoutMs);
  }

  /** @param {string} topic @param {string} verb @param {object} body @param {AbortSignal} [signal] */
  #callTopic(topic, verb, body, timeoutMs = this.#timeoutMs, signal) {
    checkName("a topic", topic);
    const path = target("topics", topic, `/${verb}`);
    const headers = { "content-type": "application/json" };
    const reads = verb === "receive" ? "events" : undefined;
    const request = { method: "POST", path, headers, body: toJson(body), signal, reads };
    return this.#workers.settle(request, timeoutMs);
  }

  /** @param {string} verb @param {string} id @param {IdOptions} options @param {unknown[]} surplus */
  #callId(verb, id, options = {}, surplus) {
    // They may be the run's own.
    checkOptions(options, RUN_OPTIONS, surplus);
    const { firstSentMs = 0, timeoutMs = this.#timeoutMs } = options;
    checkName("an id", id);
    if ("id" in options && (options.id ?? id) !== id) {
      throw new RefusedError("bad_request", `the options are those of another id than ${id}`);
    }
    const operation = { verb, subject: id, id, firstSentMs: firstSentMs || undefined };
    return this.#workers.settle(operation, timeoutMs);
  }
}

module.exports = {
  AbortedError,
  AddressError,
  Client,
  GapError,
  LeaseflowError,
  RefusedError,
  UnknownError,
};

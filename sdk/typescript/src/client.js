// The calls that a program makes, as HTTP requests. ../client.d.ts describes them.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { AddressError, RefusedError, UnknownError, resultOf, toJson } from "./answers.js";
import { Worker } from "./worker.js";
import { PASSING_CODES, Workers } from "./workers.js";

export {
  AbortedError,
  AddressError,
  LeaseflowError,
  RefusedError,
  UnknownError,
} from "./answers.js";

const URL_DEFAULT = "http://127.0.0.1:7400";
const TIMEOUT_MS_DEFAULT = 10_000;
const PAGE_KEYS = 1000;
/** Within the time that a worker is given to answer. */
const RECEIVE_WAIT_MS = 500;

/** @typedef {import("../client.js").CallOptions} CallOptions */
/** @typedef {import("../client.js").IdOptions} IdOptions */

export class Client {
  #workers;
  #timeoutMs;

  /** @param {import("../client.js").ClientOptions} options */
  constructor({
    urls = process.env.LEASEFLOW_URL || URL_DEFAULT,
    token = process.env.LEASEFLOW_TOKEN,
    caFile = process.env.LEASEFLOW_CA,
    timeoutMs = TIMEOUT_MS_DEFAULT,
  } = {}) {
    const list = typeof urls === "string" ? urls.split(",") : urls;
    if (list.length === 0) throw new AddressError("bad_address", "no worker's URL was given");
    const ca = caFile ? readFileSync(caFile) : undefined;
    this.#workers = new Workers(list.map((url) => new Worker(url.trim(), { token, ca })));
    this.#timeoutMs = timeoutMs;
  }

  /** @param {string} name @param {unknown} args @param {import("../client.js").RunOptions} options */
  async run(name, args, options = {}) {
    const { id = randomUUID(), firstSentMs = Date.now(), timeoutMs = this.#timeoutMs } = options;
    // HTTP would trim or refuse what a worker must never be left to guess at.
    if (!/^[!-~]+$/.test(id)) {
      throw new RefusedError("bad_request", "an id must be made of visible ASCII characters");
    }
    const headers = {
      "content-type": "application/json",
      "idempotency-key": id,
      ...firstSentHeader(firstSentMs),
    };
    const path = `/v1/workflows/${encodeURIComponent(name)}`;
    const request = { method: "POST", path, headers, body: toJson(args) };
    return resultOf(await this.#workers.settle(request, timeoutMs, { id, firstSentMs }));
  }

  /** @param {string} key @param {CallOptions} [options] */
  async get(key, options) {
    return (await this.#call("GET", `/v1/keys/${encodeURIComponent(key)}`, options)).value;
  }

  /** @param {CallOptions} [options] */
  async *keys(prefix = "", options) {
    for (let start = ""; start !== null;) {
      const query = new URLSearchParams({ prefix, start, limit: String(PAGE_KEYS) });
      const page = await this.#call("GET", `/v1/keys?${query}`, options);
      yield* page.keys;
      start = page.next;
    }
  }

  /** @param {string} id @param {IdOptions} [options] */
  async outcome(id, options) {
    const body = await this.#call("GET", `/v1/outcomes/${encodeURIComponent(id)}`, options, id);
    return body.status ? body : undefined;
  }

  /** @param {string} id @param {IdOptions} [options] */
  async cancel(id, options) {
    return this.#call("POST", `/v1/outcomes/${encodeURIComponent(id)}/cancel`, options, id);
  }

  /** @param {string} topic @param {import("../client.js").EventsOptions} options */
  async *events(topic, { signal, ...options } = {}) {
    while (!signal?.aborted) {
      const done = [];
      try {
        for (const event of (await this.receive(topic, options).catch(outlast)) ?? []) {
          if (signal?.aborted) break;
          yield event;
          done.push(event.id);
        }
      } finally {
        // If this is lost, they are only offered again.
        if (done.length > 0) await this.ack(topic, done, options).catch(outlast);
      }
    }
  }

  /** @param {string} topic @param {import("../client.js").ReceiveOptions} options */
  async receive(topic, { max, leaseMs, timeoutMs } = {}) {
    const body = { max, leaseMs, waitMs: RECEIVE_WAIT_MS };
    return (await this.#callTopic(topic, "receive", body, timeoutMs)).events;
  }

  /** @param {string} topic @param {readonly string[]} ids @param {CallOptions} options */
  async ack(topic, ids, { timeoutMs } = {}) {
    await this.#callTopic(topic, "ack", { ids }, timeoutMs);
  }

  /** @param {string} topic @param {string} verb @param {object} body */
  #callTopic(topic, verb, body, timeoutMs = this.#timeoutMs) {
    const path = `/v1/topics/${encodeURIComponent(topic)}/${verb}`;
    const headers = { "content-type": "application/json" };
    return this.#workers.settle({ method: "POST", path, headers, body: toJson(body) }, timeoutMs);
  }

  /** @param {string} method @param {string} path @param {IdOptions} options @param {string} [id] */
  #call(method, path, { firstSentMs, timeoutMs = this.#timeoutMs } = {}, id) {
    const headers = firstSentMs ? firstSentHeader(firstSentMs) : undefined;
    return this.#workers.settle({ method, path, headers }, timeoutMs, { id, firstSentMs });
  }
}

/** @param {number} firstSentMs */
function firstSentHeader(firstSentMs) {
  return { "leaseflow-first-sent": String(Math.floor(firstSentMs)) };
}

/** Pauses after an error that will pass, and throws any other. @param {any} error */
async function outlast(error) {
  if (!(error instanceof UnknownError || PASSING_CODES.includes(error.code))) throw error;
  await sleep(RECEIVE_WAIT_MS);
}

// The calls that a program makes, as HTTP requests. ../client.d.ts describes them.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { AddressError, RefusedError, resultOf, toJson } from "./answers.js";
import { Worker } from "./worker.js";
import { Workers } from "./workers.js";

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

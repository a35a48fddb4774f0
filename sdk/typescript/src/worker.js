// One worker's address, and one attempt at it.
//
// Nothing is sent to an address until it has answered as a worker does. So a
// wrong address is told from a lost answer, and certainly had no effects.
//
// An operation goes by the batched protocol if it can, and otherwise by plain HTTP.
// That is chosen before any of it is sent, so an attempt is never more than one copy.

"use strict";

const http = require("node:http");
const https = require("node:https");
const { AddressError, Silence, fromJson } = require("./answers.js");
const { Connection } = require("./connection.js");
const { UPGRADE, fitsFrame } = require("./frames.js");

/** Shorter than a worker keeps an idle connection, so that it never closes one under us. */
const IDLE_TIMEOUT_MS = 60_000;
const GREETING_TIMEOUT_MS = 2000;
const UPGRADE_PAUSE_MS = 1000;
/** A worker is asked to give up at this share of our patience, so that we hear why. */
const WORKER_SHARE = 0.9;
/** More than any answer needs. */
const BODY_BYTES_MAX = 8 << 20;

/** @typedef {{ method: string, path: string, headers?: Record<string, string>, body?: string }} Request */

/** @typedef {import("./frames.js").Operation} Operation */

class Worker {
  hasAnswered = false;
  #url;
  #transport;
  #agent;
  #headers;
  /** @type {Promise<void> | undefined} */
  #greeting;
  /** @type {Connection | undefined} */
  #connection;
  /** @type {Promise<void> | undefined} */
  #upgrading;
  /** Set while the last upgrade has failed: when to try another. */
  #retryAt;

  /** @param {string} url @param {{ token?: string, ca?: Buffer, batching: boolean }} options */
  constructor(url, { token, ca, batching }) {
    if (!/^https?:\/\//.test(url) || !URL.canParse(url)) {
      const message = `"${url}" is not a worker's URL, such as http://127.0.0.1:7400`;
      throw new AddressError("bad_address", message);
    }
    this.#url = new URL(url);
    this.url = this.#url.href.replace(/\/$/, "");
    this.#retryAt = batching ? undefined : Infinity;
    this.#transport = this.#url.protocol === "https:" ? https : http;
    this.#agent = new this.#transport.Agent({ keepAlive: true, timeout: IDLE_TIMEOUT_MS, ca });
    this.#headers = token ? { authorization: `Bearer ${token}` } : {};
    // Node's own complaint would come with each attempt, and look like a lost answer.
    if (token) http.validateHeaderValue("authorization", token);
  }

  /**
   * Checks that a worker is there. Calls that start together share one greeting.
   * @param {number} timeoutMs
   * @throws {Silence}
   */
  async greet(timeoutMs) {
    this.#greeting ??= this.#greet().finally(() => (this.#greeting = undefined));
    await within(Math.min(timeoutMs, GREETING_TIMEOUT_MS), this.#greeting);
    if (!this.hasAnswered) throw this.#silence(new Error(), true, false);
  }

  /** A worker is known by how it refuses a call that does not exist. */
  async #greet() {
    const greeting = { method: "GET", path: "/v1/" };
    const { body } = await this.#exchange(greeting, GREETING_TIMEOUT_MS, true).catch((silence) => {
      throw Object.assign(silence, { mayHaveArrived: false });
    });
    if (body.status === "refused") this.hasAnswered = true;
    else throw this.#silence(new Error("it is not a Leaseflow worker"), false, false);
  }

  /** Whether a batched connection is open. If not, this starts to make one. */
  isConnected() {
    if (this.#connection?.isOpen) return true;
    if (!this.#upgrading && performance.now() >= (this.#retryAt ?? 0)) {
      this.#upgrading = this.#upgrade().then((connection) => {
        [this.#connection, this.#upgrading] = [connection, undefined];
        this.#retryAt = connection ? undefined : performance.now() + UPGRADE_PAUSE_MS;
        if (connection) this.hasAnswered = true;
      });
    }
    return false;
  }

  /**
   * @param {Request | Operation} request @param {number} timeoutMs
   * @returns {Promise<import("./frames.js").Reply>}
   * @throws {Silence}
   */
  async ask(request, timeoutMs) {
    if ("path" in request) return this.#exchange(request, timeoutMs);
    if (!fitsFrame(request)) return this.#exchange(toHttp(request), timeoutMs);
    if (!this.isConnected() && this.#upgrading && this.#retryAt === undefined) {
      // A proxy may leave an upgrade hanging, so half of the time is kept for plain HTTP.
      const deadline = performance.now() + timeoutMs;
      await within(timeoutMs / 2, this.#upgrading);
      timeoutMs = Math.max(0, deadline - performance.now());
    }
    if (!this.#connection?.isOpen) return this.#exchange(toHttp(request), timeoutMs);
    return await this.#connection.call(request, timeoutMs, Math.ceil(timeoutMs * WORKER_SHARE));
  }

  /** @returns {Promise<Connection | undefined>} */
  #upgrade() {
    return new Promise((resolve) => {
      const headers = { connection: "upgrade", upgrade: UPGRADE };
      const request = this.#open({ method: "GET", path: "/v1/batch", headers }, true);
      const timer = setTimeout(() => request.destroy(), GREETING_TIMEOUT_MS).unref();
      request.on("upgrade", (response, socket, head) => {
        if (response.headers.upgrade !== UPGRADE || head.length > 0) return void socket.destroy();
        resolve(new Connection(socket, this.#url.origin, IDLE_TIMEOUT_MS));
      });
      request.on("response", (response) => response.resume());
      request.on("error", () => {});
      request.on("close", () => resolve(void clearTimeout(timer)));
      request.end();
    });
  }

  /** One request in plain HTTP. @param {Request} request @param {number} timeoutMs */
  async #exchange(request, timeoutMs, isShared = false) {
    const signal = AbortSignal.timeout(Math.ceil(timeoutMs));
    const told = { "leaseflow-timeout-ms": String(Math.ceil(timeoutMs * WORKER_SHARE)) };
    try {
      const sending = this.#open(
        { ...request, headers: { ...request.headers, ...told } },
        isShared,
        signal,
      );
      const response = await new Promise((resolve, reject) => {
        sending.on("response", resolve).on("error", reject).end(request.body);
      });
      return { body: await read(response) };
    } catch (error) {
      throw this.#silence(/** @type {Error} */ (error), signal.aborted);
    }
  }

  /** @param {Request} request @param {boolean} isShared @param {AbortSignal} [signal] */
  #open({ method, path, headers }, isShared, signal) {
    const request = this.#transport.request(this.#url, {
      method,
      // Not part of a URL, which would take the keys "." and ".." as steps along the path.
      path: this.#url.pathname.replace(/\/$/, "") + path,
      headers: { ...this.#headers, ...headers },
      agent: this.#agent,
      signal,
    });
    // What calls share keeps Node alive only while one of them waits for it.
    return isShared ? request.on("socket", (socket) => socket.unref()) : request;
  }

  /** @param {NodeJS.ErrnoException} error @param {boolean} isLate */
  #silence(error, isLate, mayHaveArrived = error.code !== "ECONNREFUSED") {
    const reason = isLate ? "it did not answer in time" : error.message.trim() || error.code;
    return new Silence(`${this.#url.origin}: ${reason}`, { mayHaveArrived, isLate });
  }
}

/** Waits for `work`, but no longer than this. @param {number} timeoutMs @param {Promise<void>} work */
function within(timeoutMs, work) {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(resolve, timeoutMs);
    work.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

/** @param {Operation} operation @returns {Request} */
function toHttp({ verb, subject, args, id, firstSentMs, traceparent }) {
  const name = encodeURIComponent(subject);
  /** @type {Record<string, string>} */
  const headers = {};
  if (firstSentMs !== undefined) headers["leaseflow-first-sent"] = String(Math.floor(firstSentMs));
  if (traceparent) headers.traceparent = traceparent;
  if (verb === "get") return { method: "GET", path: `/v1/keys/${name}` };
  if (verb === "outcome") return { method: "GET", path: `/v1/outcomes/${name}`, headers };
  if (verb === "cancel") return { method: "POST", path: `/v1/outcomes/${name}/cancel`, headers };
  Object.assign(headers, { "content-type": "application/json", "idempotency-key": id });
  return { method: "POST", path: `/v1/workflows/${name}`, headers, body: args };
}

/** @param {import("node:http").IncomingMessage} response */
async function read(response) {
  const chunks = [];
  let bytes = 0;
  for await (const chunk of response) {
    chunks.push(chunk);
    bytes += chunk.length;
    if (bytes > BODY_BYTES_MAX) break;
  }
  const body = parse(Buffer.concat(chunks).toString());
  if (isFromWorker(response.statusCode, body)) return body;
  throw new Error(`it is not a Leaseflow worker (it answered ${response.statusCode})`);
}

/** @param {string} text */
function parse(text) {
  try {
    return fromJson(text);
  } catch {
    return undefined;
  }
}

/** A proxy's error page says nothing about effects, even in JSON. @param {number | undefined} status @param {any} body */
function isFromWorker(status, body) {
  if (typeof body !== "object" || body === null) return false;
  if (status === 200)
    return body.status === "committed" || ["value", "keys", "events"].some((name) => name in body);
  if (body.status === undefined) return status === 404 && body.code === "not_found";
  return ["aborted", "refused", "unknown"].includes(body.status);
}

module.exports = { Worker };

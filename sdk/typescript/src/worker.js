// One worker's address, and one attempt at it.
//
// Nothing is sent to an address until it has answered as a worker does. So a
// wrong address is told from a lost answer, and certainly had no effects.

import http from "node:http";
import https from "node:https";
import { AddressError, fromJson } from "./answers.js";

/** Shorter than a worker keeps an idle connection, so that it never closes one under us. */
const IDLE_TIMEOUT_MS = 60_000;
const GREETING_TIMEOUT_MS = 2000;
/** More than any answer needs. */
const BODY_BYTES_MAX = 8 << 20;

/** @typedef {{ method: string, path: string, headers?: Record<string, string>, body?: string }} Request */

/** An attempt got no answer. */
export class Silence extends Error {
  /** @param {string} message @param {{ mayHaveArrived: boolean, isLate: boolean }} how */
  constructor(message, { mayHaveArrived, isLate }) {
    super(message);
    this.mayHaveArrived = mayHaveArrived;
    this.isLate = isLate;
  }
}

export class Worker {
  hasAnswered = false;
  #url;
  #transport;
  #agent;
  #headers;

  /** @param {string} url @param {{ token?: string, ca?: Buffer }} credentials */
  constructor(url, { token, ca }) {
    if (!/^https?:\/\//.test(url) || !URL.canParse(url)) {
      const message = `"${url}" is not a worker's URL, such as http://127.0.0.1:7400`;
      throw new AddressError("bad_address", message);
    }
    this.#url = new URL(url);
    this.#transport = this.#url.protocol === "https:" ? https : http;
    this.#agent = new this.#transport.Agent({ keepAlive: true, timeout: IDLE_TIMEOUT_MS, ca });
    this.#headers = token ? { authorization: `Bearer ${token}` } : {};
    // Node's own complaint would come with each attempt, and look like a lost answer.
    if (token) http.validateHeaderValue("authorization", token);
  }

  /**
   * Checks that a worker is there, by how it refuses a call that does not exist.
   * @param {number} timeoutMs
   * @throws {Silence}
   */
  async greet(timeoutMs) {
    const patienceMs = Math.min(timeoutMs, GREETING_TIMEOUT_MS);
    try {
      const body = await this.ask({ method: "GET", path: "/v1/" }, patienceMs);
      if (body.status !== "refused") throw this.#silence(new Error("it is not a Leaseflow worker"));
    } catch (silence) {
      throw Object.assign(/** @type {Silence} */ (silence), { mayHaveArrived: false });
    }
    this.hasAnswered = true;
  }

  /**
   * @param {Request} request @param {number} timeoutMs
   * @returns {Promise<any>} the answer's body
   * @throws {Silence}
   */
  async ask(request, timeoutMs) {
    const signal = AbortSignal.timeout(Math.max(0, Math.ceil(timeoutMs)));
    try {
      return await read(await this.#send(request, signal));
    } catch (error) {
      throw this.#silence(/** @type {Error} */ (error), signal.aborted);
    }
  }

  /** @param {Request} request @param {AbortSignal} signal @returns {Promise<http.IncomingMessage>} */
  #send({ method, path, headers, body }, signal) {
    return new Promise((resolve, reject) => {
      const options = {
        method,
        // Not part of a URL, which would take the keys "." and ".." as steps along the path.
        path: this.#url.pathname.replace(/\/$/, "") + path,
        headers: { ...this.#headers, ...headers },
        agent: this.#agent,
        signal,
      };
      this.#transport.request(this.#url, options, resolve).on("error", reject).end(body);
    });
  }

  /** @param {NodeJS.ErrnoException} error */
  #silence(error, isLate = false) {
    const reason = isLate ? "it did not answer in time" : error.message.trim() || error.code;
    const mayHaveArrived = error.code !== "ECONNREFUSED";
    return new Silence(`${this.#url.origin}: ${reason}`, { mayHaveArrived, isLate });
  }
}

/** @param {http.IncomingMessage} response */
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

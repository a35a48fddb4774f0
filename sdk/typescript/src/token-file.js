// A file that has a token or a JWT, and is replaced while the client runs.
//
// It is read again each second, and at once if its token is refused. A JWT is exchanged whenever it
// is new, and again well before the longest life of its token. If that fails, the last token stays
// in use.

"use strict";

const { readFileSync } = require("node:fs");
const { resolve } = require("node:path");

const READ_INTERVAL_MS = 1000;
const RENEWAL_INTERVAL_MS = 6 * 3600_000;

/** @typedef {import("./frames.js").Reply} Reply */

class TokenFile {
  /** @type {string | undefined} */
  token;
  /** Why the file last gave no new token. @type {{ code: string, message: string } | undefined} */
  failure;
  #path;
  #readMs = -Infinity;
  /** The JWT that `token` is for, and when it was exchanged. */
  #exchanged = { jwt: "", ms: -Infinity };
  /** The last JWT that a worker would not exchange, and when. */
  #refused = { jwt: "", ms: -Infinity };
  /** @type {Promise<void> | undefined} */
  #exchanging;

  /** @param {string} path */
  constructor(path) {
    this.#path = resolve(path);
  }

  /**
   * Reads the file if that is due. Gives the exchange that is under way, if any.
   * @param {(jwt: string) => Promise<Reply>} exchange @param {boolean} wasRefused
   */
  renew(exchange, wasRefused) {
    const nowMs = performance.now();
    const isDue = wasRefused || !this.token || nowMs >= this.#readMs + READ_INTERVAL_MS;
    if (this.#exchanging || !isDue) return this.#exchanging;
    this.#readMs = nowMs;
    const text = this.#read();
    if (!text) return;
    // No token of Leaseflow's has a dot.
    if (!text.includes(".")) {
      [this.token, this.failure, this.#exchanged.jwt] = [text, undefined, ""];
      return;
    }
    const ageMsMax = wasRefused ? 0 : RENEWAL_INTERVAL_MS;
    if (text === this.#exchanged.jwt && nowMs < this.#exchanged.ms + ageMsMax) return;
    if (text === this.#refused.jwt && nowMs < this.#refused.ms + READ_INTERVAL_MS) return;
    return (this.#exchanging = exchange(text).then(({ body, isSilence }) => {
      this.#exchanging = undefined;
      if (typeof body.token === "string") {
        [this.token, this.failure] = [body.token, undefined];
        this.#exchanged = { jwt: text, ms: performance.now() };
      } else {
        // A refusal says nothing of what has replaced this JWT meanwhile.
        const code = (this.#read() ?? text) === text ? body.code : "unavailable";
        this.failure = { code, message: body.message };
        if (!isSilence) this.#refused = { jwt: text, ms: performance.now() };
      }
    }));
  }

  #read() {
    let why = "it does not have one token";
    try {
      const text = readFileSync(this.#path, "utf8").trim();
      if (/^[!-~]+$/.test(text)) return text;
    } catch (error) {
      why = /** @type {Error} */ (error).message;
    }
    const message = `cannot use the token file ${this.#path}: ${why}`;
    this.failure = { code: "unauthenticated", message };
  }
}

module.exports = { TokenFile };

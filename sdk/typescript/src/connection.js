// One socket in the batched protocol, with any number of calls in flight.
//
// Each call is sent once and ends once: with its return, or with a stand-in that says
// it may have arrived. The calls of one turn of the event loop leave in one write, so
// none waits for a batch to fill. Only a waiting call's timer keeps Node alive.

"use strict";

const { silence } = require("./answers.js");
const { Decoder, Encoder } = require("./frames.js");

/**
 * A worker answers every call in time, so a socket that stays silent for this long after
 * one expired is dead, whatever TCP thinks.
 */
const SILENCE_MAX_MS = 1000;

/** @typedef {import("./frames.js").Reply} Reply */

class Connection {
  #socket;
  #url;
  #encoder = new Encoder();
  #decoder = new Decoder();
  #nextNumber = 0;
  #hasUnsent = false;
  /** @type {Map<number, { resolve(reply: Reply): void, timer: NodeJS.Timeout }>} */
  #waiting = new Map();
  /** @type {NodeJS.Timeout | undefined} */
  #watchdog;

  /** @param {import("node:net").Socket} socket @param {string} url @param {number} idleTimeoutMs */
  constructor(socket, url, idleTimeoutMs) {
    this.#socket = socket.setNoDelay().setTimeout(idleTimeoutMs).unref();
    this.#url = url;
    socket.on("data", (chunk) => this.#read(chunk));
    socket.on("timeout", () => this.#waiting.size === 0 && socket.destroy());
    socket.on("error", (error) => this.close(error.message));
    socket.on("end", () => this.close("it closed the connection"));
    socket.on("close", () => this.close("it closed the connection"));
  }

  get isOpen() {
    return !this.#socket.destroyed;
  }

  /**
   * @param {import("./frames.js").Operation} operation
   * @param {number} timeoutMs how long we wait @param {number} toldMs how long the worker may take
   * @returns {Promise<Reply>}
   */
  call(operation, timeoutMs, toldMs) {
    const number = this.#nextNumber++;
    this.#encoder.push(number, toldMs, operation);
    if (!this.#hasUnsent) setImmediate(this.#flush);
    this.#hasUnsent = true;
    return new Promise((resolve) => {
      const timer = setTimeout(this.#expire, Math.ceil(timeoutMs), number);
      this.#waiting.set(number, { resolve, timer });
      // A watch that has been given up must not keep Node alive.
      if (operation.signal?.aborted) timer.unref();
      operation.signal?.addEventListener("abort", () => timer.unref());
    });
  }

  #flush = () => {
    this.#hasUnsent = false;
    if (this.isOpen) this.#socket.write(this.#encoder.take());
  };

  /** @param {Buffer} chunk */
  #read(chunk) {
    clearTimeout(this.#watchdog);
    this.#watchdog = undefined;
    try {
      this.#decoder.read(chunk, (number, reply) => this.#end(number, reply));
    } catch (error) {
      this.close(/** @type {Error} */ (error).message);
    }
  }

  #expire = (/** @type {number} */ number) => {
    this.#end(number, silence("unknown", this.#url));
    this.#watchdog ??= setTimeout(() => this.close("it stopped answering"), SILENCE_MAX_MS).unref();
  };

  /** @param {string} reason */
  close(reason) {
    this.#socket.destroy();
    const lost = silence("unknown", this.#url, reason);
    for (const number of this.#waiting.keys()) this.#end(number, lost);
  }

  /** @param {number} number @param {Reply} reply */
  #end(number, reply) {
    const call = this.#waiting.get(number);
    this.#waiting.delete(number);
    clearTimeout(call?.timer);
    call?.resolve(reply);
  }
}

module.exports = { Connection };

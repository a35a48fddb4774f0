// The events that one loop has gone past, until a worker has confirmed that.
//
// Each batch is retried by itself, beside the loop, since it may need a part of the store that is out.

"use strict";

const { setMaxListeners } = require("node:events");
const { outlast } = require("./outlast.js");

/** How long a loop waits for an acknowledgement before it receives again. */
const ACK_WAIT_MS = 1000;
/** With so many batches unconfirmed, it waits until one is through. */
const UNCONFIRMED_MAX = 16;
/** How long a loop's last acknowledgement may outlast its signal. */
const PARTING_ACK_MS = 750;

class Acks {
  #ack;
  #signal;
  #life = new AbortController();
  #end = () => this.#life.abort();
  /** @type {string[]} */
  #unsent = [];
  /** @type {Map<string[], Promise<void>>} */
  #unconfirmed = new Map();
  /** One that will not pass. @type {unknown} */
  #error;

  /** @param {(ids: string[], stop: AbortSignal) => Promise<unknown>} ack @param {AbortSignal} [signal] */
  constructor(ack, signal) {
    this.#ack = ack;
    this.#signal = signal;
    setMaxListeners(UNCONFIRMED_MAX, this.#life.signal);
    signal?.addEventListener("abort", this.#end);
  }

  /** Follows the caller's, on which a second listener for each loop would draw Node's warning. */
  get signal() {
    return this.#life.signal;
  }

  /** @param {string} id */
  add(id) {
    this.#unsent.push(id);
  }

  /** Returns when the loop may receive again, with the ids that it must then pass over. */
  async send() {
    if (this.#unsent.length > 0) {
      const ids = this.#unsent.splice(0);
      const sending = this.#insist(ids).catch((error) => void (this.#error = error));
      this.#unconfirmed.set(ids, sending);
      let timer;
      await Promise.race([sending, new Promise((wake) => (timer = setTimeout(wake, ACK_WAIT_MS)))]);
      clearTimeout(timer);
    }
    if (this.#unconfirmed.size >= UNCONFIRMED_MAX) await Promise.race(this.#unconfirmed.values());
    if (this.#error) throw this.#error;
    return new Set([...this.#unconfirmed.keys()].flat());
  }

  /** Tries each batch once more. If that is lost, its events are only offered again. */
  async sendLast() {
    this.#signal?.removeEventListener("abort", this.#end);
    this.#end();
    const batches = [...this.#unconfirmed.keys(), this.#unsent].filter((ids) => ids.length > 0);
    if (batches.length === 0) return;
    await outlast(this.#signal, PARTING_ACK_MS, async (stop) => {
      setMaxListeners(Infinity, stop);
      const calls = batches.map((ids) => this.#ack(ids, stop));
      await Promise.allSettled(calls);
      await Promise.all(calls);
    });
  }

  /** @param {string[]} ids */
  async #insist(ids) {
    const { signal } = this.#life;
    while (!(await outlast(signal, 0, (stop) => this.#ack(ids, stop)))) {
      if (signal.aborted) return;
    }
    this.#unconfirmed.delete(ids);
  }
}

module.exports = { Acks };

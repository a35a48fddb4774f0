// The bytes of the batched protocol, which docs/reference/batched-protocol.md specifies.
//
// An answer is decoded into the body that HTTP would have given, so nothing above
// knows which way a call went.

"use strict";

const { fromJson } = require("./json.js");

const UPGRADE = "leaseflow-batch/4";
const LENGTH_BYTES = 4;
const FRAME_BYTES_MAX = 2 << 20;
/** Anything longer would hold up the calls behind it. */
const CALL_CHARACTERS_MAX = 64 << 10;
/** Room for the numbers and lengths of a call. */
const CALL_OVERHEAD_BYTES = 64;
const VERBS = ["run", "get", "outcome", "cancel"];
const RUN_WITH = 8;
const NEW_ID_MARK = 1;
const CODES = [
  "bad_request",
  "too_large",
  "unknown_workflow",
  "overloaded",
  "unavailable",
  "timeout",
  "id_expired",
  "unauthenticated",
  "forbidden",
  "id_reused",
  "invalid_arguments",
  "upgrade_pending",
];
const ID_REUSED = "the id was first used with another workflow or other arguments";

/**
 * A call that is a transaction. `subject` is the workflow, the key or the id, and `args` is JSON.
 * `isNewId` says that the id was made up for this call, and no copy has been sent.
 * @typedef {{ verb: string, subject: string, args?: string, id?: string, firstSentMs?: number, isNewId?: boolean, traceparent?: string, seen?: string, signal?: AbortSignal }} Operation
 * @typedef {{ workflow: string, member: string, value: string, url: string, strength: number }} Advice
 * @typedef {{ body: any, advice?: Advice, isSilence?: boolean }} Reply
 */

/**
 * A bad frame would end the connection for every call. So whatever is large or malformed
 * is left to HTTP, where it is answered alone.
 * @param {Operation} operation
 */
function fitsFrame({ subject, args = "", id = "", firstSentMs = 0 }) {
  return (
    typeof subject === "string" &&
    typeof id === "string" &&
    typeof firstSentMs === "number" &&
    subject.length + args.length + id.length <= CALL_CHARACTERS_MAX &&
    !/\p{Surrogate}/u.test(subject) &&
    firstSentMs >= 0 &&
    firstSentMs <= Number.MAX_SAFE_INTEGER
  );
}

/** Gathers calls for one write. */
class Encoder {
  #bytes = Buffer.alloc(0);
  #start = 0;
  #end = 0;

  /** @param {number} number @param {number} timeoutMs @param {Operation} operation */
  push(number, timeoutMs, operation) {
    const {
      verb,
      subject,
      args = "",
      id = "",
      firstSentMs,
      traceparent = "",
      seen = "",
    } = operation;
    const characters = subject.length + args.length + id.length + traceparent.length + seen.length;
    this.#reserve(CALL_OVERHEAD_BYTES + 3 * characters);
    const frame = this.#end;
    this.#end += LENGTH_BYTES;
    this.#integer(number);
    this.#integer(Math.min(timeoutMs, 2 ** 32 - 1));
    this.#integer(traceparent || verb === "watch" ? RUN_WITH : VERBS.indexOf(verb));
    this.#text(subject);
    if (verb === "run" || verb === "watch") this.#text(args);
    if (verb === "run") {
      this.#integer(1);
      this.#text(id);
    }
    if (verb !== "get") this.#integer(firstSentMs === undefined ? 0 : 1);
    if (firstSentMs !== undefined) this.#integer(Math.floor(firstSentMs));
    if (traceparent) {
      this.#integer(0);
      this.#text(traceparent);
    } else if (verb === "watch") {
      this.#integer(1);
      this.#text(seen);
    }
    if (operation.isNewId) this.#integer(NEW_ID_MARK);
    this.#bytes.writeUInt32LE(this.#end - frame - LENGTH_BYTES, frame);
  }

  /** What has been pushed since the last time. Those bytes are never written over. */
  take() {
    return this.#bytes.subarray(this.#start, (this.#start = this.#end));
  }

  /** @param {number} bytes */
  #reserve(bytes) {
    if (this.#end + bytes <= this.#bytes.length) return;
    const kept = this.take();
    this.#bytes = Buffer.allocUnsafe(2 * (kept.length + bytes) + (32 << 10));
    [this.#start, this.#end] = [0, kept.copy(this.#bytes)];
  }

  /** By arithmetic, since JavaScript's shifts stop at 32 bits. @param {number} value */
  #integer(value) {
    for (; value >= 128; value = Math.floor(value / 128)) {
      this.#bytes[this.#end++] = 128 + (value % 128);
    }
    this.#bytes[this.#end++] = value;
  }

  /** @param {string} text */
  #text(text) {
    this.#integer(Buffer.byteLength(text));
    this.#end += this.#bytes.write(text, this.#end);
  }
}

/** Splits a stream into returns. After it has thrown, the stream is of no more use. */
class Decoder {
  /** @type {Buffer} */
  #bytes = Buffer.alloc(0);
  #at = 0;
  #frameEnd = 0;

  /** @param {Buffer} chunk @param {(number: number, reply: Reply) => void} hear */
  read(chunk, hear) {
    const rest = this.#bytes.subarray(this.#frameEnd);
    [this.#bytes, this.#frameEnd] = [rest.length > 0 ? Buffer.concat([rest, chunk]) : chunk, 0];
    while (this.#frameEnd + LENGTH_BYTES <= this.#bytes.length) {
      const length = this.#bytes.readUInt32LE(this.#frameEnd);
      if (length > FRAME_BYTES_MAX) throw new Error("it sent a frame that is too long");
      this.#at = this.#frameEnd + LENGTH_BYTES;
      if (this.#at + length > this.#bytes.length) return;
      this.#frameEnd = this.#at + length;
      hear(this.#integer(), { body: this.#answer(), advice: this.#advice() });
    }
  }

  #answer() {
    switch (this.#below(6)) {
      case 0: {
        const outcome = this.#outcome();
        this.#below(2); // Whether it was replayed.
        return outcome;
      }
      case 1:
        return {};
      case 2:
        return this.#below(2) ? { value: fromJson(this.#text()) } : {};
      case 3:
        return {
          status: "refused",
          code: "id_reused",
          message: ID_REUSED,
          original: this.#outcome(),
        };
      case 4:
        return this.#problem("refused");
      default:
        return this.#problem("unknown");
    }
  }

  #outcome() {
    if (this.#below(2)) return { status: "aborted", code: this.#text(), message: this.#text() };
    return { status: "committed", result: fromJson(this.#text()) };
  }

  /** @param {string} status */
  #problem(status) {
    return { status, code: CODES[this.#below(CODES.length)], message: this.#text() };
  }

  #advice() {
    if (!this.#below(2)) return undefined;
    const [workflow, member, value, url] = [this.#text(), this.#text(), this.#text(), this.#text()];
    return { workflow, member, value, url, strength: this.#integer() };
  }

  /** Which of `count` variants follows. @param {number} count */
  #below(count) {
    const variant = this.#integer();
    if (variant < count) return variant;
    throw new Error("it sent a malformed frame");
  }

  #integer() {
    for (let value = 0, weight = 1; ; weight *= 128) {
      const byte = this.#bytes[this.#skip(1)];
      value += (byte & 127) * weight;
      if (byte < 128) return value;
    }
  }

  #text() {
    const start = this.#skip(this.#integer());
    return this.#bytes.toString("utf8", start, this.#at);
  }

  /** Gives where those bytes start. @param {number} bytes */
  #skip(bytes) {
    if (!(this.#at + bytes <= this.#frameEnd)) throw new Error("it sent a malformed frame");
    return (this.#at += bytes) - bytes;
  }
}

module.exports = { Decoder, Encoder, UPGRADE, fitsFrame };

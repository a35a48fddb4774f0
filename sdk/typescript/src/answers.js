// What is sent as JSON, and what the answers mean. The client and the testbed share it.

"use strict";

const { randomUUID } = require("node:crypto");

class LeaseflowError extends Error {
  /** @param {string} code @param {string} message @param {object} [details] */
  constructor(code, message, details) {
    super(message);
    this.name = new.target.name;
    this.code = code;
    Object.assign(this, details);
  }
}

class AbortedError extends LeaseflowError {}
class RefusedError extends LeaseflowError {}
class AddressError extends RefusedError {}
class UnknownError extends LeaseflowError {}

/**
 * What stands for a reply that did not come. It is `refused` only if nothing can have arrived.
 * @param {"refused" | "unknown"} status @param {string} url @param {string} [reason] none if it is late
 */
function silence(status, url, reason) {
  const code = reason === undefined ? "timeout" : "unavailable";
  const message = `${url}: ${reason ?? "it did not answer in time"}`;
  return { body: { status, code, message }, isSilence: true };
}

/**
 * The result in an answer's body, if it committed.
 * @param {any} body @param {string} [id] the run's
 */
function resultOf({ status, result, code, message, original }, id) {
  if (status === "committed") return result;
  if (status === "aborted") throw new AbortedError(code, message, { id });
  throw new RefusedError(code, message, original && { original });
}

/**
 * `JSON.stringify`, but what it would silently turn into something else is an error.
 * @param {unknown} value
 */
function toJson(value) {
  return JSON.stringify(value ?? null, (name, member) => {
    const isLost =
      typeof member === "number"
        ? !Number.isFinite(member)
        : member instanceof Map || member instanceof Set;
    if (isLost) throw new TypeError(`JSON cannot carry ${member}${name && `, at "${name}"`}`);
    if (typeof member === "number" && Math.abs(member) > 2 ** 53 && Math.abs(member) < 1e21) {
      throw new TypeError(`${member} is beyond 2^53, and may have been rounded; use a string`);
    }
    return member;
  });
}

/**
 * `JSON.parse`, but an integer beyond 2^53 becomes a bigint, and is not rounded.
 * @param {string} text
 */
function fromJson(text) {
  if (!/\d{16}/.test(text)) return JSON.parse(text);
  // Node 20 shows a reviver no source text, so each such integer passes as a marked string.
  const mark = randomUUID();
  const marked = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (token) =>
    /^-?\d+$/.test(token) && BigInt(token.replace("-", "")) > 2n ** 53n
      ? `"${mark}${token}"`
      : token,
  );
  return JSON.parse(marked, (_, member) =>
    typeof member === "string" && member.startsWith(mark)
      ? BigInt(member.slice(mark.length))
      : member,
  );
}

module.exports = {
  LeaseflowError,
  AbortedError,
  RefusedError,
  AddressError,
  UnknownError,
  silence,
  resultOf,
  toJson,
  fromJson,
};

// What a call may be given, and what the answers mean. The client and the testbed share it.

"use strict";

const { inspect } = require("node:util");

const RUN_OPTIONS = ["id", "firstSentMs", "timeoutMs", "traceparent"];
/** The options that would otherwise be taken for something else. A worker checks the rest. */
const OPTION_TYPES = {
  timeoutMs: "number",
  firstSentMs: "number",
  sinceMs: "number",
  untilMs: "number",
  limit: "number",
  reverse: "boolean",
  follow: "boolean",
  batching: "boolean",
};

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
class GapError extends LeaseflowError {}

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
 * Otherwise a missing name would be sent as "null", which every such caller would share.
 * @param {string} what @param {unknown} name
 */
function checkName(what, name) {
  if (typeof name === "string") return;
  throw new RefusedError("bad_request", `${what} must be a string, and not ${inspect(name)}`);
}

/** HTTP would trim or refuse what a worker must never be left to guess at. @param {string} id */
function checkId(id) {
  checkName("an id", id);
  if (/^[!-~]+$/.test(id)) return;
  throw new RefusedError("bad_request", "an id must be made of visible ASCII characters");
}

/**
 * An id under another name, or in the options' place, would be left out, and a retry would run again.
 * @param {unknown} options @param {string[]} known @param {unknown[]} surplus what came after them
 */
function checkOptions(options, known, surplus = []) {
  const fault = faultInOptions(options, known, surplus);
  if (fault) throw new RefusedError("bad_request", fault);
}

/** @param {any} options @param {string[]} known @param {unknown[]} surplus */
function faultInOptions(options, known, surplus = []) {
  const extra = surplus.find((it) => it !== undefined);
  if (extra !== undefined) return `all options go in one object, and ${inspect(extra)} is after it`;
  // An error that has an id, or a copy of one, may stand for that id.
  const isError = known.includes("id") && options?.id && /Error$/.test(options.name);
  const tag = Object.prototype.toString.call(options);
  if (tag === "[object AbortController]" && known.includes("signal")) return undefined;
  if (!isError && tag !== "[object Object]") {
    return `options must be an object, and not ${inspect(options)}`;
  }
  for (const name in options) {
    const value = options[name];
    const type = OPTION_TYPES[/** @type {keyof typeof OPTION_TYPES} */ (name)];
    if (!known.includes(name)) {
      if (!isError) return `there is no option "${name}" among { ${known.join(", ")} }`;
    } else if (type && value !== undefined && (typeof value !== type || Number.isNaN(value))) {
      return `${name} must be a ${type}, and not ${inspect(value)}`;
    }
  }
}

/** @param {string} what @param {unknown} number */
function checkNumber(what, number) {
  if (typeof number === "number" && !Number.isNaN(number)) return;
  throw new RefusedError("bad_request", `${what} must be a number, and not ${inspect(number)}`);
}

module.exports = {
  RUN_OPTIONS,
  LeaseflowError,
  AbortedError,
  RefusedError,
  AddressError,
  UnknownError,
  GapError,
  silence,
  resultOf,
  checkName,
  checkId,
  checkNumber,
  checkOptions,
  faultInOptions,
};

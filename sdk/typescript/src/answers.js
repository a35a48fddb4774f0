// What is sent as JSON, and what the answers mean. The client and the testbed share it.

"use strict";

const { randomUUID } = require("node:crypto");
const { inspect, types } = require("node:util");

/** JSON sees nothing of what these hold. */
const OPAQUE_KINDS = [
  types.isMap,
  types.isSet,
  types.isPromise,
  types.isRegExp,
  types.isAnyArrayBuffer,
  isBareBuiltIn,
];
/** JSON sees all that these hold, even if they have no members. */
const PLAIN_TAGS = ["Object", "Array", "String", "Boolean"].map((kind) => `[object ${kind}]`);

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

/** An id in their place would be left out, and a retry would run again. @param {unknown} options */
function checkOptions(options) {
  if (typeof options === "object" && options !== null) return;
  const message = `options must be an object, such as { id }, and not ${inspect(options)}`;
  throw new RefusedError("bad_request", message);
}

/** @param {string} what @param {unknown} number */
function checkNumber(what, number) {
  if (typeof number === "number" && !Number.isNaN(number)) return;
  throw new RefusedError("bad_request", `${what} must be a number, and not ${inspect(number)}`);
}

/**
 * `JSON.stringify`, but what it would silently turn into something else is an error.
 * @param {unknown} value
 */
function toJson(value) {
  const text = JSON.stringify(value ?? null, checkMember);
  if (text === undefined) throw new TypeError(`JSON cannot carry ${inspect(value)}`);
  return text;
}

/** @this {any} what holds it @param {string} name @param {unknown} member after its `toJSON` */
function checkMember(name, member) {
  if (typeof member === "object" && types.isNumberObject(member)) member = Number(member);
  if (isLost(this, name, member)) {
    const shown = inspect(this[name], { depth: -1 });
    throw new TypeError(`JSON cannot carry ${shown}${name && `, at "${name}"`}`);
  }
  if (typeof member === "number" && Math.abs(member) > 2 ** 53 && Math.abs(member) < 1e21) {
    throw new TypeError(`${member} is beyond 2^53, and may have been rounded; use a string`);
  }
  return member;
}

/** Whether it would become `null` or `{}`. @param {any} holder @param {string} name @param {unknown} member */
function isLost(holder, name, member) {
  if (typeof member === "number") return !Number.isFinite(member);
  if (member === null) return types.isDate(holder[name]);
  if (typeof member === "object") return OPAQUE_KINDS.some((isOfKind) => isOfKind(member));
  // An object only leaves such a member out.
  return Array.isArray(holder) && ["undefined", "function", "symbol"].includes(typeof member);
}

/** Such as an iterator, an error or `URLSearchParams`. @param {object} object */
function isBareBuiltIn(object) {
  if (types.isTypedArray(object)) return false;
  const tag = Object.prototype.toString.call(object);
  return !PLAIN_TAGS.includes(tag) && Object.keys(object).length === 0;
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
  GapError,
  silence,
  resultOf,
  checkName,
  checkId,
  checkNumber,
  checkOptions,
  toJson,
  fromJson,
};

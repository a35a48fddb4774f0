// JSON that changes no value in silence. The client and the testbed share it.

"use strict";

const { randomUUID } = require("node:crypto");
const { inspect, types } = require("node:util");
const { hasPrivateField } = require("./privacy.js");

/** JSON would leave out what these hold. */
const OPAQUE_KINDS = [
  types.isMap,
  types.isSet,
  types.isPromise,
  types.isRegExp,
  types.isAnyArrayBuffer,
  isBareBuiltIn,
  hidesState,
];
/** JSON sees all that these hold, even if they have no members. */
const PLAIN_TAGS = ["Object", "Array", "String", "Boolean"].map((kind) => `[object ${kind}]`);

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
 * Whether it is an instance that has a private field, or has members and would yet become `{}`.
 * @param {object} object
 */
function hidesState(object) {
  const prototypes = prototypesOf(object);
  if (prototypes.length === 0) return false;
  if (prototypes.some(hasPrivateField)) return true;
  if (Object.prototype.toString.call(object) !== "[object Object]") return false;
  if (Object.values(object).some((member) => typeof member !== "function")) return false;
  return [object, ...prototypes].flatMap(Reflect.ownKeys).some((name) => name !== "constructor");
}

/** All but the last, which is the `Object.prototype` of some realm. @param {object} object @returns {object[]} */
function prototypesOf(object) {
  const prototype = Object.getPrototypeOf(object);
  return prototype && Object.getPrototypeOf(prototype)
    ? [prototype, ...prototypesOf(prototype)]
    : [];
}

/**
 * `JSON.parse`, but an integer beyond 2^53 becomes a bigint, and is not rounded.
 * @param {string} text
 */
function fromJson(text) {
  if (!/[\d.]{16}|\d[eE]\+?\d+\s*([,\]}]|$)/.test(text)) return JSON.parse(text);
  // Node 20 shows a reviver no source text, so each such integer passes as a marked string.
  const mark = randomUUID();
  const marked = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (token) => {
    const integer = largeInteger(token);
    return integer ? `"${mark}${integer}"` : token;
  });
  return JSON.parse(marked, (_, member) =>
    typeof member === "string" && member.startsWith(mark)
      ? BigInt(member.slice(mark.length))
      : member,
  );
}

/**
 * The value of an integer beyond 2^53. A counter may have been imported as `…891.00` or `1.2…891e19`.
 * @param {string} token
 */
function largeInteger(token) {
  const size = Math.abs(Number(token));
  if (!(size >= 2 ** 53 && size < Infinity)) return undefined;
  const [mantissa, exponent] = token.split(/e/i);
  const digits = mantissa.replace(".", "").replace(/0+$/, "");
  const zeros = Number(exponent ?? 0) + mantissa.split(".")[0].length - digits.length;
  const isFloat = exponent && size >= 1e21 && digits.replace(/^-?0*/, "").length <= 17;
  if (isFloat || zeros < 0) return undefined;
  const integer = BigInt(digits) * 10n ** BigInt(zeros);
  return integer > 2n ** 53n || integer < -(2n ** 53n) ? integer : undefined;
}

module.exports = { toJson, fromJson };

// Telling whether a class gives its instances a private field, which only its source shows.

"use strict";

const { Script } = require("node:vm");

const PRIVATE_NAME = /#[\p{ID_Continue}$]+/gu;
/** How a field is kept in a `WeakMap`: by `tsc`, and by other compilers. */
const WEAK_FIELDS = [
  /(?<![.\w$])_[\w$]+_[\w$]+\.set\(this,/,
  /\b(__privateGet|_classPrivateFieldInitSpec|_class_private_field_init)\(this,/,
];
const CONSTRUCTOR = /\bconstructor\s*\([^)]*\)\s*\{[^}]*/;
/** @type {WeakMap<object, boolean>} */
const privacyByPrototype = new WeakMap();

/** @param {object} prototype */
function hasPrivateField(prototype) {
  if (!privacyByPrototype.has(prototype)) {
    const source = String(prototype.constructor).replaceAll("import.meta", "meta");
    const hasOne = usesWeakField(source) || usesPrivateField(source);
    privacyByPrototype.set(prototype, hasOne);
  }
  return privacyByPrototype.get(prototype);
}

/** @param {string} source */
function usesWeakField(source) {
  const [constructor = ""] = source.match(CONSTRUCTOR) ?? [];
  // `Reflect.set` and its like are called so too, but only a map is read by `this` alone.
  const maps = [...constructor.matchAll(/([\w$]+)\.set\(this,/g)];
  const isByHand = maps.some(([, name]) => source.includes(`${name}.get(this)`));
  return isByHand || WEAK_FIELDS.some((it) => it.test(source));
}

/** A private method, accessor or static member is not an instance's state. @param {string} source */
function usesPrivateField(source) {
  const [used, stateless] = [new Set(), new Set()];
  for (const { 0: name, index } of source.matchAll(PRIVATE_NAME)) {
    const [before, after] = [source.slice(0, index), source.slice(index + name.length)];
    const isUse = before.trimEnd().endsWith(".");
    const isStateless =
      /\bstatic *$/.test(before) || (!before.endsWith(".") && /^\s*\(/.test(after));
    const names = isStateless ? stateless : isUse ? used : undefined;
    // A stray mark is harmless only in a comment, a string or a pattern.
    if (names && !names.has(name) && !isExpression(`${before}#${name}${after}`)) names.add(name);
  }
  return [...used].some((name) => !stateless.has(name));
}

/** It is only parsed, and never run. @param {string} source */
function isExpression(source) {
  try {
    return Boolean(new Script(`(${source})`));
  } catch {
    return false;
  }
}

module.exports = { hasPrivateField };

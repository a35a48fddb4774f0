// `structuredClone`. QuickJS's own serializer refuses getters and errors, and fills holes.

const ERROR_TYPES = { EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError };
const BOXES = [Boolean, Number, String, BigInt];
const UNCLONEABLE = [Symbol, Promise, WeakMap, WeakSet, WeakRef, Iterator, URL, URLSearchParams];

function refuseToClone(value) {
  throw new DOMException(`${String(value)} could not be cloned.`, "DataCloneError");
}

// A copy of an object that holds no others, if it is one.
function cloneLeaf(object, clone) {
  if (object instanceof Date) return new Date(object.getTime());
  if (object instanceof RegExp) return new RegExp(object.source, object.flags);
  if (object instanceof ArrayBuffer) return object.slice();
  if (ArrayBuffer.isView(object)) {
    const View = globalThis[typedArrayName.call(object) ?? "DataView"];
    return new View(clone(object.buffer), object.byteOffset, object.length ?? object.byteLength);
  }
  if (BOXES.some((type) => object instanceof type)) return Object(object.valueOf());
  if (UNCLONEABLE.some((type) => object instanceof type))
    refuseToClone(Object.prototype.toString.call(object));
}

function defineOwn(object, name, value, enumerable) {
  Object.defineProperty(object, name, { value, enumerable, writable: true, configurable: true });
}

defineGlobal("structuredClone", function structuredClone(original, options) {
  const copies = new Map();
  const remember = (object, copy) => (copies.set(object, copy), copy);

  function clone(value) {
    if (typeof value === "function" || typeof value === "symbol") refuseToClone(value);
    if (typeof value !== "object" || value === null) return value;
    if (copies.has(value)) return copies.get(value);
    const isPlain = Array.isArray(value) || Object.getPrototypeOf(value) === Object.prototype;
    return (isPlain ? undefined : cloneSpecial(value)) ?? cloneMembers(value);
  }

  function cloneMembers(object) {
    const copy = remember(object, Array.isArray(object) ? new Array(object.length) : {});
    for (const name of Object.keys(object)) {
      // A getter may have deleted it.
      if (!Object.hasOwn(object, name)) continue;
      if (name in copy) defineOwn(copy, name, clone(object[name]), true);
      else copy[name] = clone(object[name]);
    }
    return copy;
  }

  function cloneSpecial(object) {
    if (object instanceof Map) {
      const copy = remember(object, new Map());
      for (const [key, value] of [...object]) copy.set(clone(key), clone(value));
    } else if (object instanceof Set) {
      const copy = remember(object, new Set());
      for (const item of [...object]) copy.add(clone(item));
    } else if (Error.isError(object)) {
      const Type = Object.hasOwn(ERROR_TYPES, object.name) ? ERROR_TYPES[object.name] : Error;
      const copy = remember(object, new Type(object.message || undefined));
      defineOwn(copy, "stack", object.stack, false);
      if (Object.hasOwn(object, "cause")) defineOwn(copy, "cause", clone(object.cause), false);
    } else {
      remember(object, cloneLeaf(object, clone));
    }
    return copies.get(object);
  }

  const copy = clone(original);
  for (const buffer of options?.transfer ?? []) {
    if (buffer instanceof ArrayBuffer) buffer.transfer();
    else refuseToClone(buffer);
  }
  return copy;
});

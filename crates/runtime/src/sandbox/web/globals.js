// What packages expect of the web's globals, besides `atob`, `btoa` and `DOMException`, which are
// QuickJS's. A package that lacks one often swallows the error, and gives a wrong answer.

// A stored deployment may have loaded only because it found none of them. Then they come after it.
const withheldGlobals = new Map();

function defineGlobal(name, value) {
  if (isLenient) withheldGlobals.set(name, value);
  else replace(globalThis, name, value);
}

function endLeniency() {
  isLenient = false;
  for (const [name, value] of withheldGlobals) {
    if (!(name in globalThis)) Reflect.set(globalThis, name, value);
  }
}

// As on the web, its members are enumerable, and its instances have its name as their tag.
function defineInterface(type) {
  const members = Object.getOwnPropertyNames(type.prototype).filter((it) => it !== "constructor");
  for (const name of members) Object.defineProperty(type.prototype, name, { enumerable: true });
  Object.defineProperty(type.prototype, Symbol.toStringTag, {
    value: type.name,
    configurable: true,
  });
  defineGlobal(type.name, type);
}

const wellFormed = (value) => `${value}`.toWellFormed();
const bytesOf = (view) => new Uint8Array(view.buffer, view.byteOffset, view.byteLength);
const typedArrayName = Object.getOwnPropertyDescriptor(
  Object.getPrototypeOf(Uint8Array.prototype),
  Symbol.toStringTag,
).get;

defineGlobal("self", globalThis);

let i = 3, x = 0.1, s = "ab", b = 10n, v = null, list = [3, 1, 2], object = { a: 1, b: "two" };
const map = new Map([[1, "one"]]), set = new Set(["a"]), symbol = Symbol("s");

// The same numbers in every engine.
const dice = (seed) => (sides) => ((seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) >>> 8) % sides;
const rolls = (seed, length, sides) => Array.from({ length }, ((roll) => () => roll(sides))(dice(seed)));
// A value that logs each time that it is converted.
const spy = (value) => ({ valueOf: () => log(value), toString: () => log(`${String(value)}`) });
// The same text in one piece, as a lazy join of two, and as a slice of a longer one.
const flat = (text) => text.split("").join("");
const joined = (text, at) => flat(text.slice(0, at)) + flat(text.slice(at));
const sliced = (text) => flat(`9${text}9`).slice(1, -1);
// An iterable that logs how it is driven.
const watched = (...items) => ({
  [Symbol.iterator]: () => ({
    next() {
      if (log(items[0]) === "throw") throw new RangeError();
      return { done: items.length === 0, value: items.shift() };
    },
    return: () => (log("closed"), {}),
  }),
});
// The compiler lays a function's text out anew.
Function.prototype.toString = () => "function";

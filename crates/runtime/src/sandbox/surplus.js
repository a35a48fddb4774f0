// Refusing the arguments and members that the prelude's functions would ignore. See `surplus.rs`.

// For a method that got more than it takes. That is no mistake in a callback.
function checkSurplus(usage) {
  if (!host.isMethodCall()) return;
  throw new TypeError(`too many arguments for ${usage}, which has no other options`);
}

const DEFINITION_MEMBERS = ["run", "keys", "args", "limits"];

// A string is only a label, and the definition's own functions may use a member through `this`.
function checkDefinition(definition, surplus, all) {
  if (surplus && typeof surplus === "object" && all === undefined) {
    throw new TypeError("all of a workflow's options go in one object");
  }
  if (Object.getPrototypeOf(definition) !== Object.prototype) return;
  const members = Object.entries(Object.getOwnPropertyDescriptors(definition));
  const sources = members.map(([, { value, get }]) => get ?? value).filter((it) => typeof it === "function");
  const isUsed = (name) => sources.map(String).some((it) => /\bthis\b/.test(it) && it.includes(name));
  for (const [name, { value }] of members) {
    if (DEFINITION_MEMBERS.includes(name) || typeof value === "string" || isUsed(name)) continue;
    throw new TypeError(`a workflow has no option "${name}" among { ${DEFINITION_MEMBERS.join(", ")} }`);
  }
}

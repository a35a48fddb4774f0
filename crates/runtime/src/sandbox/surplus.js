// Refusing the arguments and members that the prelude's functions would ignore. See `surplus.rs`.

function refuseSurplus(usage) {
  throw new TypeError(`too many arguments for ${usage}, which has no other options`);
}

// For a function of one argument that got a second, as it does from `map` or `Array.from`.
function checkCallback(usage, index, all) {
  if (typeof all === "object" || (typeof index === "number" && host.isCalledBack())) return;
  refuseSurplus(usage);
}

const DEFINITION_MEMBERS = ["run", "keys", "args", "limits"];

// A string is only a label, and the definition's own functions may use a member through `this`.
function checkMembers(definition) {
  if (Object.getPrototypeOf(definition) !== Object.prototype) return;
  const members = Object.entries(Object.getOwnPropertyDescriptors(definition));
  const sources = members.map(([, { value, get }]) => get ?? value).filter((it) => typeof it === "function");
  const isUsed = (name) => sources.map(String).some((it) => /\bthis\b/.test(it) && it.includes(name));
  for (const [name, { value }] of members) {
    if (DEFINITION_MEMBERS.includes(name) || typeof value === "string" || isUsed(name)) continue;
    throw new TypeError(`a workflow has no option "${name}" among { ${DEFINITION_MEMBERS.join(", ")} }`);
  }
}

// What a compared program logs with. It shows every difference that JSON would hide, but for the
// words of an error, which the standard leaves to each engine.

let logged = [];
let statements = [];

function digest(text) {
  let hash = 0;
  for (let at = 0; at < text.length; at++) hash = (Math.imul(hash, 31) + text.charCodeAt(at)) | 0;
  return text.length > 400 ? `${text.slice(0, 200)}...${text.length}#${hash}` : text;
}

function show(value, depth = 4) {
  if (typeof value === "string") return JSON.stringify(digest(value));
  if (typeof value === "bigint") return digest(`${value}n`);
  if (typeof value === "function") return `function ${value.name}/${value.length}`;
  if (Object(value) !== value) return Object.is(value, -0) ? "-0" : String(value);
  if (value instanceof Error) return `${value.name}!`;
  if (depth === 0) return "...";
  const inner = (item) => show(item, depth - 1);
  const parts = Reflect.ownKeys(value).map((key) => {
    const property = Object.getOwnPropertyDescriptor(value, key);
    return `${inner(key)}:${"value" in property ? inner(property.value) : "accessor"}`;
  });
  if (value instanceof Map || value instanceof Set) parts.push(...Array.from(value, inner));
  if (value instanceof Date) parts.push(value.getTime());
  if (value instanceof RegExp) parts.push(inner(String(value)));
  return digest(`${Object.prototype.toString.call(value).slice(8, -1)}{${parts}}`);
}

function log(value) {
  logged.push(show(value));
  return value;
}

function next() {
  statements.push(JSON.stringify(digest(logged.join(" "))).replaceAll('\\"', "'"));
  logged = [];
}

function trace(program) {
  statements = [];
  return program()?.then(() => statements) ?? statements;
}

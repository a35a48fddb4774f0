// A workflow's `args`, which is any Standard Schema (https://standardschema.dev).
//
// The check is part of the run, and so comes after the id has been looked up. A request that
// already has an outcome is therefore replayed, whatever the schema says today.

const ISSUES_SHOWN_MAX = 10;

function isSchema(value) {
  return typeof value?.["~standard"]?.validate === "function";
}

function describeIssue({ path, message }) {
  const place = Array.from(path ?? [], (segment) => String(segment?.key ?? segment)).join(".");
  return place ? `${place}: ${message}` : message;
}

// Gives the schema's `value`, or else the `fault` that it found.
function validate(schema, input) {
  const result = schema["~standard"].validate(input);
  if (result instanceof Promise) {
    throw new TypeError("a schema gave a promise; one of its checks is async, or has thrown");
  }
  if (!result.issues) return result;
  const issues = Array.from(result.issues).slice(0, ISSUES_SHOWN_MAX).map(describeIssue);
  return { fault: issues.join("; ") || "the arguments do not fit the schema" };
}

function withSchema(definition) {
  const { args, keys, run } = definition;
  const checked = (input) => {
    const { value, fault } = validate(args, input);
    return fault ? host.refuse(fault) : value;
  };
  cold.push(args);
  return {
    keys: keys && ((input) => keys.call(definition, checked(input))),
    run: (tx, input) => run.call(definition, tx, checked(input)),
  };
}

// Warming. Libraries finish building a schema when it is first used, or compile it once it has been
// used a few times. Every rollback would undo that, so each schema, and each inside it, is used at
// load until it is likely to have settled.

// With every member present, no default is made. A trial that draws one at random is left out.
const everyMemberNull = () =>
  new Proxy({}, { has: () => true, get: (plain, name) => (name in plain ? plain[name] : null) });
const SAMPLES = [everyMemberNull, () => ({}), () => [], () => "", () => 0];
const WARMED_OBJECTS_MAX = 100_000;
// A module's schemas share these, so that a large one takes little longer to load.
const REPEATS_SHARED = 2000;
const REPEATS_MAX = 32;
const cold = [];

// The compiler has each of the user's files end by passing its top-level constants here.
globalThis.__warm = (...constants) => {
  for (const constant of constants) ignoringErrors(() => isSchema(constant) && cold.push(constant));
};

function ignoringErrors(work) {
  try {
    work();
  } catch {
    // A check need not expect our samples, and warming is only for speed.
  }
}

// See loading.rs for why a trial may be left out.
function tryOut(schema, schemaNumber, sampleNumber) {
  if (!host.beginTrial(schemaNumber * SAMPLES.length + sampleNumber)) return;
  ignoringErrors(() => {
    const result = schema["~standard"].validate(SAMPLES[sampleNumber]());
    // QuickJS builds any shape that no live object has, so the latest results are kept.
    (host.warmResults[schemaNumber] ??= [])[sampleNumber] = result;
  });
}

function warmSchemas() {
  delete globalThis.__warm;
  host.warmResults = [];
  const [found, schemas] = [new Set(cold.splice(0)), []];
  for (const object of found) {
    if (found.size > WARMED_OBJECTS_MAX) break;
    ignoringErrors(() => {
      if (isSchema(object)) {
        SAMPLES.forEach((_, sampleNumber) => tryOut(object, schemas.length, sampleNumber));
        schemas.push(object);
      }
      for (const { value } of Object.values(Object.getOwnPropertyDescriptors(object))) {
        if (typeof value === "object" && value !== null) found.add(value);
      }
    });
  }
  const repeats = Math.min(Math.floor(REPEATS_SHARED / schemas.length) || 1, REPEATS_MAX);
  schemas.forEach((schema, schemaNumber) => {
    for (let repeat = 0; repeat < repeats; repeat++) tryOut(schema, schemaNumber, 0);
  });
}

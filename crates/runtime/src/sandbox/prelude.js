// The "leaseflow" module, and the globals that a workflow sees.
//
// This runs before any user code. No limit or isolation depends on it: user
// code that tampers with what is set up here affects only its own call.

const { host } = globalThis;
for (const name of ["host", "performance", "Atomics", "SharedArrayBuffer"]) delete globalThis[name];

// See `Limits::may_load_leniently`. It lasts until the module has loaded.
let isLenient = host.isLenient();

const definitions = new WeakSet();

function register(definition) {
  if (typeof definition?.run !== "function") {
    throw new TypeError("a workflow needs a run function: workflow({ run(tx, args) { ... } })");
  }
  if (definition.keys != null && typeof definition.keys !== "function") {
    throw new TypeError("a workflow's keys must be a function: keys: (args) => [...]");
  }
  if (definition.args !== undefined && !isSchema(definition.args)) {
    throw new TypeError("a workflow's args must be a Standard Schema, such as z.object({ ... })");
  }
  definitions.add(definition);
  return definition;
}

export function workflow(definition, surplus, all) {
  register(definition);
  if (!host.isAccepted()) checkDefinition(definition, surplus, all);
  return definition;
}

const queries = new WeakSet();

export function query(definition, surplus, all) {
  // A copy, so that a workflow that is made of the same definition stays one.
  const own = register(Object.assign(Object.create(Object(definition)), definition));
  queries.add(own);
  if (!host.isAccepted()) checkDefinition(definition, surplus, all);
  return own;
}

export const abort = host.abort;

export function allowAtLoad(...names) {
  for (const name of names) host.allowAtLoad(name);
}

// See `compile/checks.rs`, whose code also runs where this is missing.
if (host.hasHolders()) allowAtLoad.knowsVariables = true;

const workflowsByName = new Map();

host.listWorkflows = (module) => {
  const workflows = Object.entries(module).filter(([, exported]) => definitions.has(exported));
  const rows = workflows.map(([name, definition]) => {
    workflowsByName.set(name, definition);
    const { keys, run } = definition.args ? withSchema(definition) : definition;
    const isQuery = queries.has(definition);
    const limits = JSON.stringify(definition.limits ?? {});
    return [name, definition, keys, run, limits, isQuery, String(definition.run.fileName)];
  });
  warmSchemas();
  settleUrls();
  endLeniency();
  return rows;
};

const ID = /^[!-~]{1,256}$/;
const isTimerOption = (name) => name === "afterMs" || name === "atMs" || name === "id";

function schedule(name, args, options, surplus) {
  if (surplus !== undefined) checkSurplus("tx.schedule(name, args, options)");
  const { afterMs, atMs, id } = options ?? {};
  const target = workflowsByName.get(name);
  if (!target) {
    throw new TypeError(`cannot schedule ${show(name)}: no workflow of that name is exported`);
  }
  if (queries.has(target)) throw new TypeError(`cannot schedule ${name}: a query has no effects`);
  if ((afterMs === undefined) === (atMs === undefined) || !Number.isFinite(afterMs ?? atMs)) {
    throw new TypeError("tx.schedule needs either afterMs or atMs, as a number of milliseconds");
  }
  if (!Object.keys(options).every(isTimerOption)) {
    throw new TypeError("the options of tx.schedule are afterMs or atMs, and id");
  }
  if (id !== undefined && !(typeof id === "string" && ID.test(id))) {
    throw new TypeError("a timer's id must be 1 to 256 visible ASCII characters");
  }
  const bytesMax = target.limits?.argumentsBytes;
  if (bytesMax !== undefined) {
    const bytes = unescape(encodeURIComponent(JSON.stringify(args ?? null))).length;
    if (bytes > bytesMax) {
      const fault = `the arguments: ${bytes} bytes is over the limit of ${bytesMax}`;
      throw new TypeError(`cannot schedule ${name}: ${fault}`);
    }
  }
  if (target.args) {
    const { fault } = validate(target.args, JSON.parse(JSON.stringify(args ?? null)));
    if (fault) throw new TypeError(`cannot schedule ${name}: ${fault}`);
  }
  const time = Math.max(0, Math.ceil(atMs ?? host.now() + afterMs));
  const sign = atMs === undefined ? "+" : "";
  return host.schedule(`${sign}${time} ${id ?? ""} ${name}`, args ?? null);
}

const { put: putPlain, putExpiring } = host;

function put(key, value, options, surplus) {
  if (surplus !== undefined) checkSurplus("tx.put(key, value, options)");
  if (options === undefined) return putPlain(key, value);
  const { ttlMs, expiresAtMs } = options ?? {};
  const isKnown = (name) => name === "ttlMs" || name === "expiresAtMs";
  if (
    typeof options !== "object" ||
    options === null ||
    options instanceof Date ||
    options instanceof Map ||
    !Object.keys(options).every(isKnown) ||
    (ttlMs !== undefined && expiresAtMs !== undefined)
  ) {
    throw new TypeError("the options of tx.put are either { ttlMs } or { expiresAtMs }");
  }
  if (ttlMs !== undefined) return putExpiring(key, [value, ttlMs, true]);
  if (expiresAtMs !== undefined) return putExpiring(key, [value, expiresAtMs, false]);
  return putPlain(key, value);
}

const { get, add, take, expire, expiresAt, emit, step } = host;
host.makeTx = () =>
  Object.defineProperties(
    { get, put, delete: host.delete, add, take, expire, expiresAt, sorted, emit, schedule, step },
    { now: { get: host.now, enumerable: true }, id: { get: host.id, enumerable: true } },
  );
host.tx = host.makeTx();

// Errors

function show(value) {
  try {
    const plain = typeof value === "object" && !(value instanceof Error);
    return plain ? JSON.stringify(value) : String(value);
  } catch {
    return "[a value that cannot be shown]";
  }
}

host.show = show;

// A thrown value that is not an Error has nowhere to keep its stack.
let latestStack = "";

Error.stackTraceLimit = 64;
Error.prepareStackTrace = (_, frames) => {
  latestStack = "";
  for (const frame of frames) {
    // The place that matters is where a custom error was made, not its constructor.
    if (Error.isPrototypeOf(frame.getFunction())) continue;
    const place = `${frame.getFileName()}:${frame.getLineNumber()}:${frame.getColumnNumber()}`;
    latestStack += `    at ${frame.getFunctionName() || "<anonymous>"} (${place})\n`;
  }
  return latestStack;
};
delete Error.prepareStackTrace;

host.describeError = (error) => {
  const stack = error instanceof Error ? error.stack : latestStack;
  return [show(error), String(stack)];
};

host.rejectValue = (value, isCycle) => {
  const kind = typeof value === "object" ? value.constructor?.name : typeof value;
  const what = isCycle ? "a cycle" : kind === "number" || kind === "undefined" ? value : `a ${kind}`;
  const advice = value instanceof Date ? "use getTime() or toISOString()" : "convert or remove it";
  throw new TypeError(`JSON cannot carry ${what}; ${advice}`);
};

// Output, randomness and time

globalThis.console = {};
for (const level of ["log", "info", "warn", "error", "debug"]) {
  console[level] = (...values) => {
    if (host.isLogging()) host.log(values.map(show).join(" "));
  };
}

Math.random = host.random;

// QuickJS makes each built-in function when it is first used, and every rollback would undo that.
for (const builtIn of [Object, Array, String, Number, Math, JSON, Map, Set]) {
  Object.getOwnPropertyDescriptors(builtIn);
  Object.getOwnPropertyDescriptors(builtIn.prototype ?? {});
}

// QuickJS builds any shape that no live object has, and every `{}` starts with this one.
host.emptyObject = {};

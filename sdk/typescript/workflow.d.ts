// Types for the "leaseflow" module, which the runtime provides to workflows.
// docs/reference/workflows.md is the reference.

/** Rules out a promise, since workflows and steps are synchronous. */
type Synchronous<T> = T extends PromiseLike<unknown> ? never : T;

/** The keys, as one workflow sees them. All its reads and writes are one transaction. */
export interface Transaction {
  /** A copy of the key's value, or `undefined`. `T` is not checked at run time. */
  get<T = any>(key: string): NoInfer<T> | undefined;
  /** Writes a JSON value. Anything that JSON cannot carry throws a `TypeError`. */
  put(key: string, value: string | number | boolean | object | null, options?: PutOptions): void;
  /** When the key expires, in Unix milliseconds, or `undefined`. */
  expiresAt(key: string): number | undefined;
  /** Gives the key a deadline in Unix milliseconds, if it exists. `null` takes the deadline away. */
  expire(key: string, atMs: number | null): void;
  /** Removes the key, if it exists. */
  delete(key: string): void;
  /** Adds a whole amount, from 0 up, to a counter: a key that holds a whole number, or nothing. */
  add(key: string, amount: number): void;
  /** Takes as much of `amount` as a counter has above zero, and returns what it took. */
  take(key: string, amount: number): number;
  /** The sorted collection at a key. It throws if that holds a value. No type is checked at run time. */
  sorted<T = any, Key extends SortKey = any[]>(key: string): Sorted<T, Key>;
  /** Adds an event to a topic, if the workflow commits. */
  emit(topic: string, value: string | number | boolean | object | null): void;
  /** Has a workflow run once at a later time, if this one commits. Returns its id. */
  schedule(workflow: string, args: unknown, options: ScheduleOptions): string;
  /** Calls `body`, and names it in errors. */
  step<T>(name: string, body: () => Synchronous<T>): T;
  /** The time in Unix milliseconds. It does not advance during a run. */
  readonly now: number;
  /** The id of the request or the timer, if it has one. */
  readonly id: string | undefined;
}

/** When a key expires: milliseconds from `tx.now`, or Unix milliseconds. With neither it never does. */
export type PutOptions =
  { ttlMs?: number; expiresAtMs?: never } | { expiresAtMs?: number; ttlMs?: never };

/** What a query is given. The other methods throw. */
export interface ReadTransaction extends Pick<Transaction, "get" | "expiresAt" | "step" | "now"> {
  sorted<T = any, Key extends SortKey = any[]>(key: string): Pick<Sorted<T, Key>, "get" | "range">;
}

/**
 * 1 to 8 strings and finite numbers, compared item by item: numbers by value and before all strings,
 * strings by their UTF-8 bytes, and a prefix before what extends it.
 */
export type SortKey = readonly (string | number)[];

/** Entries in the order of their sort keys. It counts as one key, and exists while it has any. */
export interface Sorted<T = any, Key extends SortKey = any[]> {
  /** A copy of the entry's value, or `undefined`. */
  get(key: Key): T | undefined;
  /** Writes an entry. Its sort key and value may be 1 KiB of JSON together. */
  put(key: Key, value: T): void;
  /** Removes the entry, if it exists. */
  delete(key: Key): void;
  /** The first `limit` entries that fit the options, with this workflow's own writes. */
  range(options?: RangeOptions): Page<T, Key>;
}

export interface RangeOptions {
  /** The lowest sort key, inclusive, in either direction. */
  from?: SortKey;
  /** The highest, exclusive. */
  to?: SortKey;
  /** Keeps the sort keys that begin with these items. */
  prefix?: SortKey;
  /** The `next` of the page before. */
  after?: SortKey | null;
  /** The last entry comes first. */
  reverse?: boolean;
  /** 100 by default, and at most 1,000. */
  limit?: number;
}

export interface Page<T = any, Key extends SortKey = any[]> {
  entries: { key: Key; value: T }[];
  /** Set if the page is full. The same call with this as `after` goes on. It is JSON. */
  next?: (string | number)[];
}

/**
 * Milliseconds from now, or Unix milliseconds. An `id` is for one timer. Scheduling it again changes
 * nothing, and throws if the workflow or the arguments differ.
 */
export type ScheduleOptions = { id?: string } & (
  { afterMs: number; atMs?: never } | { atMs: number; afterMs?: never }
);

/** As much of a Standard Schema (https://standardschema.dev) as the types need. */
export interface Schema<Input = unknown, Output = Input> {
  readonly "~standard": {
    readonly validate: (value: unknown) => unknown;
    readonly types?: { readonly input: Input; readonly output: Output } | undefined;
  };
}

/** What one run may use. `keys` times `valueBytes` may be 16 MiB at most. */
export interface Limits {
  /** 64 by default, and at most 256. */
  keys?: number;
  /** 512 by default and at most. */
  keyBytes?: number;
  /** 64 KiB by default, and at most 256 KiB. */
  valueBytes?: number;
  /** 1 MiB by default and at most. */
  argumentsBytes?: number;
  /** 64 KiB by default, and at most 256 KiB. */
  resultBytes?: number;
  /** 100 by default, and at most 500. */
  cpuMs?: number;
  /** 32 MiB by default, and at most 128 MiB. */
  memoryBytes?: number;
}

export interface Workflow<Arguments = any, Result = unknown> {
  /** Changes to the default limits, for this workflow alone. */
  limits?: Limits;
  /** The keys that `run` expects to touch. Only a hint: `run` may touch others. */
  keys?: (args: Arguments) => readonly (string | undefined)[];
  /** Does the work. It may run more than once, but takes effect at most once. */
  run(tx: Transaction, args: Arguments): Synchronous<Result>;
}

/**
 * Defines a workflow whose arguments are checked. What `args` does not accept is refused as
 * `invalid_arguments`, and `keys` and `run` are given what it returns.
 */
export function workflow<Input, Output, Result = unknown>(
  definition: { args: Schema<Input, Output> } & Workflow<NoInfer<Output>, Result>,
): Workflow<Input, Result>;

/** Defines a workflow. It is served under the name that it is exported as. */
export function workflow<Arguments = any, Result = unknown>(
  definition: Workflow<Arguments, Result>,
): Workflow<Arguments, Result>;

export interface Query<Arguments = any, Result = unknown> extends Workflow<Arguments, Result> {
  run(tx: ReadTransaction, args: Arguments): Synchronous<Result>;
}

/** Defines a query whose arguments are checked. */
export function query<Input, Output, Result = unknown>(
  definition: { args: Schema<Input, Output> } & Query<NoInfer<Output>, Result>,
): Query<Input, Result>;

/** Defines a workflow that only reads. It is run like any other, but stores nothing, not even an id. */
export function query<Arguments = any, Result = unknown>(
  definition: Query<Arguments, Result>,
): Query<Arguments, Result>;

/** Ends the workflow with no effects. It cannot be caught. */
export function abort(code: string, message?: string): never;

/**
 * Lets these packages, or these files by their paths from the entry's folder, draw random numbers
 * and read the clock as they load. Every run starts from what they got, so ids made from it repeat.
 * A package that is named in a literal string may catch the error of a search for a file.
 *
 * A name such as `"main.ts#cache"` lets runs change that variable and what it holds, and
 * `"main.ts#*"` any of that file or package. Every run still starts from the module as it loaded.
 */
export function allowAtLoad(...names: string[]): void;

// Workflows also have `crypto` (without `subtle`), `URL`, `URLSearchParams`, `TextEncoder`,
// `TextDecoder`, `atob`, `btoa` and `structuredClone`. `@types/node` or the "dom" lib declares them.
declare global {
  interface Console {
    log(...values: unknown[]): void;
    info(...values: unknown[]): void;
    warn(...values: unknown[]): void;
    error(...values: unknown[]): void;
    debug(...values: unknown[]): void;
  }
  var console: Console;
}

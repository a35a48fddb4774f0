// Types for "leaseflow/testing". README.md is the guide.

import type { AnyWorkflows, ArgumentsOf, Event, NameIn, ResultOf, WatchOptions } from "./client.js";
import type { Page, RangeOptions } from "./workflow.js";

/** A private Leaseflow for one test: the real engine and runtime, on a store in memory. */
export class Testbed<Module = AnyWorkflows> {
  /** Serves the workflows in `file`, with no keys. A fault in it fails the first call. */
  constructor(file: string | URL);

  /** What workflows see as `tx.now`. It changes only when it is set, or advanced. */
  now: number;

  /** Each line that workflows have passed to `console.log`. */
  readonly logs: string[];

  /** Writes up to 1,024 keys. */
  put(values: Record<string, unknown>): Promise<void>;

  /** As a client's. A run with no id of its own gets `testbed-1`, then `testbed-2`, and so on. */
  run<Name extends NameIn<Module>>(
    name: Name,
    args: ArgumentsOf<Module[Name]>,
    options?: { id?: string },
  ): Promise<ResultOf<Module[Name]>>;

  /** As a client's. It looks again after each `run`, `put` and `advance`. */
  watch<Name extends NameIn<Module>>(
    name: Name,
    args: ArgumentsOf<Module[Name]>,
    options?: WatchOptions,
  ): AsyncGenerator<ResultOf<Module[Name]>, void>;

  /** As a client's. */
  get<T = any>(key: string): Promise<NoInfer<T> | undefined>;

  /** The keys that begin with `prefix`, in order. */
  keys(prefix?: string): AsyncIterable<string>;

  /** The same, each with its value. That of a sorted collection is `null`. */
  entries<T = any>(prefix?: string): AsyncIterable<[string, NoInfer<T>]>;

  /** What `tx.sorted(key).range(options)` would give. */
  range<T = any>(key: string, options?: RangeOptions): Promise<Page<NoInfer<T>>>;

  /**
   * Moves `now` on, and runs each timer at its time, with those that they schedule in turn.
   * Once all have run, it throws an `AbortedError` for the first that threw or passed a limit.
   */
  advance(ms: number): Promise<void>;

  /** The events that a topic has been given since the last call, in order. */
  events<T = any>(topic: string): Promise<Pick<Event<T>, "id" | "value">[]>;

  /** Frees its process now, rather than when the tests end. */
  close(): void;
}

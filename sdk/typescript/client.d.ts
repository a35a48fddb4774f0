// Types for "leaseflow/client". README.md is the guide.

import type { Workflow } from "./workflow.js";

/** What is assumed of a deployment whose module's type is not given. */
export type AnyWorkflows = Record<string, Workflow<any, any>>;

/** The names of a module's workflows. Its other exports are left out. */
export type NameIn<Module> = {
  [Name in keyof Module & string]: Module[Name] extends Workflow ? Name : never;
}[keyof Module & string];

export type ArgumentsOf<Each> = Each extends Workflow<infer Arguments> ? Arguments : never;

/** What a caller gets. A workflow that returns nothing gives `null`. */
export type ResultOf<Each> =
  Each extends Workflow<any, infer Result> ? (Result extends void ? null : Result) : never;

/** How an id ended, for good. */
export type Outcome =
  { status: "committed"; result: unknown } | { status: "aborted"; code: string; message: string };

export interface ClientOptions {
  /** Workers' URLs. The default is `LEASEFLOW_URL`, or else `http://127.0.0.1:7400`. */
  urls?: string | readonly string[];
  /** Sent as a bearer token, and only to `https` URLs. The default is `LEASEFLOW_TOKEN`. */
  token?: string;
  /**
   * In place of `token`: a file with a token, or with an issuer's JWT to exchange for one. It is
   * read again when it changes. The default is `LEASEFLOW_TOKEN_FILE`.
   */
  tokenFile?: string;
  /** A PEM file of the only authorities to trust. The default is `LEASEFLOW_CA`. */
  caFile?: string;
  /** The bound on each call, retries included. The default is 10,000. */
  timeoutMs?: number;
  /** With `false`, each call is one plain HTTP request, and no routes are learned. */
  batching?: boolean;
}

export interface CallOptions {
  /** The bound on this call, retries included. It does not cancel the work. */
  timeoutMs?: number;
}

export interface IdOptions extends CallOptions {
  /**
   * When this id was first sent, in Unix milliseconds. A cluster with an id window needs it with any
   * id of your own. It must be the same on every retry, so store it with the id.
   */
  firstSentMs?: number;
}

export interface RunOptions extends IdOptions {
  /** The workflow takes effect at most once for this id. The default is a new one. */
  id?: string;
  /** A W3C trace context, which the cluster logs if the run fails. */
  traceparent?: string;
}

export interface ListOptions extends CallOptions {
  /** Begins at this key, or at the next one if it has no value. */
  start?: string;
  /** From the last key to the first. */
  reverse?: boolean;
  /** The most keys to give. The default is all. */
  limit?: number;
}

export interface Event<T = any> {
  /** The same each time that this event is delivered. */
  id: string;
  value: T;
  /** 1 at its first delivery, and one more each time that it comes again. */
  attempt: number;
  /** When the request that emitted it came. Dead letters and events from before version 26 lack it. */
  emittedAtMs?: number;
  /** That request's, if it had one. */
  traceparent?: string;
}

/** The event that a loop has in hand. */
export interface LoopEvent<T = any> extends Event<T> {
  /** Has it offered again after this time, and not acknowledged. Call it before the loop goes on. */
  retryIn(ms: number): void;
}

export interface ReceiveOptions extends CallOptions {
  /** The most events to take at once. The default is 100. */
  max?: number;
  /** One that is not acknowledged in this time is offered again. The default is 30,000. */
  leaseMs?: number;
}

export interface EventsOptions extends CallOptions {
  /** A loop takes about a second's work at once, and never more than this. The default is 10,000. */
  max?: number;
  /** How long one event may take, before it can be offered again. The default is 30,000. */
  leaseMs?: number;
  /** Ends the loop, within a second. */
  signal?: AbortSignal;
}

export interface HistoryOptions extends CallOptions {
  /** The earliest `at` of a line, in Unix milliseconds. A history's default is a day before its end. */
  sinceMs?: number;
  /** The latest. A feed that follows has none. */
  untilMs?: number;
}

export interface ChangesOptions extends HistoryOptions {
  /** The cursor of a line, or of an export. The default is the earliest that is kept. */
  after?: string;
  /** Only the changes to keys that begin with this. */
  prefix?: string;
  /** Only those to one part of the keys, such as `"2/8"`. */
  share?: string;
  /** Goes on for ever, through any outage. */
  follow?: boolean;
  /** Ends the loop. */
  signal?: AbortSignal;
}

/** A put, a delete or a counter's change. With `sortKey`, it is to one entry of a collection. */
export type Change = { key: string; sortKey?: (string | number)[] } & (
  { value: any; expiresAtMs?: number } | { deleted: true } | { add: number | bigint }
);

/** One whole transaction, or a cut: the lines before that are a consistent state. */
export type FeedLine = { cursor: string } & (
  ({ changes: Change[]; at: string } & Origin) | { resolved: string }
);

/** Where a transaction came from. `caller` is the name of its token, in a secured cluster. */
export type Origin = { workflow?: string; id?: string; deployment?: number; caller?: string };

/** What a key or an entry held. It has no `value` if that was nothing. */
export type Held = { value?: any; expiresAtMs?: number };

/** A transaction that changed a key, a run that read it and `aborted` with that code, or a `gap`. */
export interface HistoryLine extends Origin {
  cursor: string;
  at?: string;
  aborted?: string;
  /** One lacks `before` if the archive cannot tell, as just after a gap. A counter's then lacks `after`. */
  changes: { sortKey?: (string | number)[]; add?: number | bigint; before?: Held; after?: Held }[];
  /** Changes between these times may be missing. */
  gap?: { from: string; to: string; reason: string };
}

export interface WatchOptions {
  /** Ends the loop at once. */
  signal?: AbortSignal;
}

/** A client of a whole cluster. Make one, and share it. */
export class Client<Module = AnyWorkflows> {
  constructor(options?: ClientOptions);

  /**
   * Runs a workflow, and gives its result once it has committed.
   * @throws {AbortedError | RefusedError | UnknownError}
   */
  run<Name extends NameIn<Module>>(
    name: Name,
    args: ArgumentsOf<Module[Name]>,
    options?: RunOptions,
  ): Promise<ResultOf<Module[Name]>>;

  /**
   * A query's result now, and again whenever it has changed, through any outage. It may skip
   * results, and never goes back.
   * @throws {AbortedError | RefusedError}
   */
  watch<Name extends NameIn<Module>>(
    name: Name,
    args: ArgumentsOf<Module[Name]>,
    options?: WatchOptions,
  ): AsyncGenerator<ResultOf<Module[Name]>, void>;

  /** A key's value, or `undefined`. The read is strictly serializable. */
  get<T = any>(key: string, options?: CallOptions): Promise<NoInfer<T> | undefined>;

  /** The keys that begin with `prefix`, in order. Not a snapshot. The timeout is for each page. */
  keys(prefix?: string, options?: ListOptions): AsyncGenerator<string, void>;

  /** Like `keys`, with each one's value. */
  entries<T = any>(prefix?: string, options?: ListOptions): AsyncGenerator<[string, T], void>;

  /**
   * An id's outcome, or `undefined` if it has none yet. With `firstSentMs`, an id that the
   * cluster may have forgotten is refused as `id_expired`, rather than taken to have none.
   */
  outcome(id: string, options?: IdOptions): Promise<Outcome | undefined>;

  /**
   * Aborts an id for good unless it has an outcome, and gives the outcome either way.
   * A cluster with an id window needs `firstSentMs`.
   */
  cancel(id: string, options?: IdOptions): Promise<Outcome>;

  /**
   * Each line of the change feed, once and in order. Unless it follows, it ends at a cut that has
   * every commit acknowledged before it began.
   * @throws {GapError | RefusedError | UnknownError}
   */
  changes(options?: ChangesOptions): AsyncGenerator<FeedLine, void>;

  /**
   * Each line of the history of one key or collection, oldest first. The timeout is for each page.
   * @throws {RefusedError | UnknownError}
   */
  history(key: string, options?: HistoryOptions): AsyncGenerator<HistoryLine, void>;

  /**
   * A topic's events, as they come, through any outage. One is acknowledged only if the loop
   * goes on to the next, so after `break` or an exception it is offered again.
   * Each `for await` is a loop of its own.
   */
  events<T = any>(topic: string, options?: EventsOptions): AsyncGenerator<LoopEvent<T>, void>;

  /** Leases some events. If there are none, it first waits for up to half a second. */
  receive<T = any>(topic: string, options?: ReceiveOptions): Promise<Event<T>[]>;

  /**
   * Makes the leases of events that were received end `leaseMs` from now. Gives the ids of those that
   * are lost, as to another consumer.
   */
  lease(
    topic: string,
    events: readonly Pick<Event, "id" | "attempt">[],
    leaseMs: number,
    options?: CallOptions,
  ): Promise<string[]>;

  /** Removes events for good. A repeat or an unknown id is no error. */
  ack(topic: string, ids: readonly string[], options?: CallOptions): Promise<void>;
}

export abstract class LeaseflowError extends Error {
  /** For programs. `message` is for people. */
  readonly code: string;
}

/** The workflow ran, and ended with no effects. This is final for its id. */
export class AbortedError extends LeaseflowError {
  /** The run's id, which finds its stack and arguments if it failed: `leaseflow dead-letters --id`. */
  readonly id: string;
}

/** This call had no effects, and never will. */
export class RefusedError extends LeaseflowError {
  /** With the code `id_reused`: the outcome of the id's first use, if the token may read it. */
  readonly original?: Outcome;
}

/** No worker is at any of the URLs, so nothing was sent. */
export class AddressError extends RefusedError {}

/** The feed may lack some commits here. Begin again with an export. */
export class GapError extends LeaseflowError {
  /** Where the feed goes on, for a reader that can do without those. */
  readonly cursor: string;
}

/** It may have committed, or may yet. Run it again with this `id`, or cancel the id. */
export class UnknownError extends LeaseflowError {
  readonly id?: string;
  readonly firstSentMs?: number;
}

// The workflows that `leaseflow verify` deploys.
//
// Each returns an account of what it saw and did, which names its job. So an
// outcome can be checked however it was learned: as an answer, a replay or a lookup.

import { workflow, abort, type Transaction } from "leaseflow";

const TAIL_LENGTH = 8;
const ACCOUNTS_PER_BANK = 8;
const OPENING_CENTS = 100;
/** It is no counter, but is split like one if traces show that it is only added to. */
const TAKINGS = "counter/takings";

/** `prefix` keeps one run's keys apart from everything else in the cluster. */
type Job = { prefix: string; number: number };

/** Only a list's end is kept, so that one key can stay hot for hours. */
type List = { length: number; tail: number[] };

type Step = {
  key: string;
  append?: boolean;
  /** Leaves the key out of the hint. */
  hidden?: boolean;
  /** Used in place of `key` when the list before this one has an odd length. */
  or?: string;
};

function plainList(tx: Transaction, job: Job, key: string) {
  const list: List = tx.get(job.prefix + key) ?? { length: 0, tail: [] };
  const append = () => {
    const tail = [...list.tail, job.number].slice(-TAIL_LENGTH);
    tx.put(job.prefix + key, { length: list.length + 1, tail });
  };
  return { list, append };
}

/**
 * `sorted/0#3` is a range of the collection `sorted/0`, with an entry for each element. No two jobs
 * put the same one, so only the range keeps them from taking one place. Entries are large, so that
 * pages keep being split and freed.
 */
function sortedList(tx: Transaction, job: Job, key: string) {
  const [name, part] = key.split("#");
  const sorted = tx.sorted(job.prefix + name);
  const { entries, next } = sorted.range({ prefix: [part], reverse: true, limit: TAIL_LENGTH });
  const tail = entries.map((entry) => entry.key[2]).reverse();
  const list: List = { length: entries[0]?.key[1] ?? 0, tail };
  const append = () => {
    sorted.put([part, list.length + 1, job.number], "-".repeat(job.number % 900));
    if (next) sorted.delete(entries[TAIL_LENGTH - 1].key);
  };
  return { list, append };
}

export const verify_lists = workflow({
  keys: (job: Job & { steps: Step[]; abort?: boolean }) =>
    job.steps.filter((step) => !step.hidden).map((step) => job.prefix + step.key),
  run(tx, job) {
    const lists: Record<string, List & { appended: number }> = {};
    let previousLength = 0;
    for (const step of job.steps) {
      const key = step.or && previousLength % 2 === 1 ? step.or : step.key;
      const { list, append } = (key.startsWith("sorted/") ? sortedList : plainList)(tx, job, key);
      previousLength = list.length;
      lists[key] ??= { ...list, appended: 0 };
      if (step.append) {
        append();
        lists[key].appended += 1;
      }
    }
    const testimony = { number: job.number, lists };
    return job.abort ? abort("on_purpose", JSON.stringify(testimony)) : testimony;
  },
});

const accountsOf = (bank: number) =>
  Array.from({ length: ACCOUNTS_PER_BANK }, (_, index) => `bank/${bank}/${index}`);

export const verify_open = workflow({
  run(tx, job: Job & { bank: number }) {
    const changes: Record<string, number> = {};
    for (const account of accountsOf(job.bank)) {
      tx.put(job.prefix + account, OPENING_CENTS);
      changes[account] = OPENING_CENTS;
    }
    return { number: job.number, changes };
  },
});

/** Moves `cents`, or all that there is. An account exists only while it has money. */
export const verify_transfer = workflow({
  keys: (job: Job & { from: string; to: string; cents?: number }) => [
    job.prefix + job.from,
    job.prefix + job.to,
  ],
  run(tx, job) {
    const [from, to] = [job.prefix + job.from, job.prefix + job.to];
    const balance: number = tx.get(from) ?? 0;
    const cents = job.cents ?? balance;
    // Crediting first gives the abort a write to undo.
    tx.put(to, (tx.get(to) ?? 0) + cents);
    if (balance === 0 || balance < cents) {
      abort("on_purpose", JSON.stringify({ number: job.number }));
    }
    if (balance === cents) tx.delete(from);
    else tx.put(from, balance - cents);
    return { number: job.number, changes: { [job.from]: -cents, [job.to]: cents } };
  },
});

export const verify_audit = workflow({
  keys: (job: Job & { bank: number }) => accountsOf(job.bank).map((name) => job.prefix + name),
  run(tx, job) {
    const balances: Record<string, number> = {};
    for (const account of accountsOf(job.bank)) {
      const balance = tx.get(job.prefix + account);
      if (balance !== undefined) balances[account] = balance;
    }
    return { number: job.number, balances };
  },
});

/** Adds to or takes from each counter, or reads it if the change is zero. */
export const verify_count = workflow({
  keys: (job: Job & { changes: Record<string, number>; abort?: boolean }) =>
    Object.keys(job.changes).map((key) => job.prefix + key),
  run(tx, job) {
    const counts: Record<string, { change: number; found?: number }> = {};
    for (const [key, change] of Object.entries(job.changes)) {
      if (key === TAKINGS) {
        const { cents, puts } = tx.get(job.prefix + key) ?? { cents: 0, puts: 0 };
        if (change > 0) tx.put(job.prefix + key, { cents: cents + change, puts: puts + 1 });
        counts[key] = change > 0 ? { change } : { change, found: cents };
      } else if (change > 0) {
        tx.add(job.prefix + key, change);
        counts[key] = { change };
      } else if (change < 0) {
        const taken = tx.take(job.prefix + key, -change);
        counts[key] = { change: -taken, found: taken < -change ? taken : undefined };
      } else {
        counts[key] = { change, found: tx.get(job.prefix + key) ?? 0 };
      }
    }
    const testimony = { number: job.number, counts };
    return job.abort ? abort("on_purpose", JSON.stringify(testimony)) : testimony;
  },
});

/** Returns how often each account has been written, and perhaps writes it once more. */
export const verify_bulk = workflow({
  keys: (job: { prefix: string; accounts: number[]; writes: boolean }) =>
    job.accounts.map((account) => `${job.prefix}bulk/${account}`),
  run: (tx, job) =>
    job.accounts.map((account) => {
      const key = `${job.prefix}bulk/${account}`;
      const count: number = tx.get(key) ?? 0;
      if (job.writes) tx.put(key, count + 1);
      return count;
    }),
});

/** Looks at a key that expires, and may give it another life. Its twin says which was the last. */
export const verify_look = workflow({
  keys: (job: Job & { key: number; ttlMs: number | null; abort: boolean }) => [
    `${job.prefix}mortal/${job.key}`,
  ],
  run(tx, job) {
    const [key, twin] = ["mortal", "twin"].map((family) => `${job.prefix}${family}/${job.key}`);
    const [found, last] = [tx.get(key), tx.get(twin)];
    if (found === undefined && job.ttlMs !== null) {
      tx.put(key, job.number, { ttlMs: job.ttlMs });
      tx.put(twin, { life: job.number, deadlineMs: tx.expiresAt(key) });
    }
    const sighting = last ? { ...last, found, nowMs: tx.now } : null;
    return job.abort ? abort("on_purpose", JSON.stringify(sighting)) : sighting;
  },
});

/** Emits an event and schedules a timer. Some name the timer, and then try to take its name. */
export const verify_post = workflow({
  run(tx, job: Job & { afterMs: number }) {
    const timer = { prefix: job.prefix, number: job.number, atMs: tx.now + job.afterMs };
    const id = job.number % 2 === 0 ? `${tx.id}-timer` : undefined;
    tx.emit(`${job.prefix}events`, { post: job.number, runs: 0, late_ms: 0 });
    tx.schedule("verify_timer", timer, { afterMs: job.afterMs, id });
    if (id) tx.schedule("verify_timer", timer, { afterMs: 0, id });
    // If this took the timer's place, that would count as early.
    if (id) expectReuse(() => tx.schedule("verify_timer", { ...timer, atMs: 2 * tx.now }, { afterMs: 0, id }));
    if (job.number % 7 === 0) abort("on_purpose");
  },
});

export const verify_timer = workflow({
  keys: (job: Job & { atMs: number }) => [`${job.prefix}timer/${job.number}`],
  run(tx, job) {
    const key = `${job.prefix}timer/${job.number}`;
    const runs = (tx.get(key) ?? 0) + 1;
    tx.put(key, runs);
    tx.emit(`${job.prefix}events`, { post: job.number, runs, late_ms: tx.now - job.atMs });
  },
});

function expectReuse(schedule: () => string): void {
  try {
    schedule();
  } catch (error) {
    if (String(error).includes("id_reused")) return;
    throw error;
  }
  throw new Error("a timer's id was taken again with other arguments");
}

// What follows workflows.ts, in a cluster that can have watches.

import { query } from "leaseflow";

type Watched = { prefix: string; key: number };

/** An odd key is a collection, whose last sort key is its count. */
function countOf(tx: Transaction, { prefix, key }: Watched): number {
  if (key % 2 === 0) return tx.get(prefix + key) ?? 0;
  return tx.sorted(prefix + key).range({ reverse: true, limit: 1 }).entries[0]?.key[0] ?? 0;
}

export const verify_watched = query({ run: countOf });

export const verify_raise = workflow({
  keys: ({ prefix, key }: Watched) => [prefix + key],
  run(tx, job) {
    const [name, count] = [job.prefix + job.key, countOf(tx, job) + 1];
    if (job.key % 2 === 0) tx.put(name, count);
    else tx.sorted(name).put([count], "-".repeat(500));
    return count;
  },
});

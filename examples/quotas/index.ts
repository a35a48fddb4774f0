// Rate limits at several levels at once, such as a user's and their organisation's.
//
// Each is a token bucket. A request is charged to all of its buckets or to none, so
// one that the organisation's limit turns away costs the user nothing.

import { abort, workflow, type Transaction } from "leaseflow";

type Plan = { burst: number; perSecond: number };
type Bucket = Plan & { tokens: number; at: number };

const bucketKey = (name: string) => `bucket:${name}`;

/** Gives a bucket a plan, and fills it. */
export const setPlan = workflow({
  keys: ({ name }: Plan & { name: string }) => [bucketKey(name)],
  run(tx, { name, burst, perSecond }) {
    if (!(burst > 0 && perSecond > 0)) abort("bad_plan", "burst and perSecond must be positive");
    tx.put(bucketKey(name), { burst, perSecond, tokens: burst, at: tx.now });
  },
});

/** Takes `cost` from every bucket, or says how long it is until all can afford it. */
export const spend = workflow({
  keys: ({ buckets }: { buckets: string[]; cost: number }) => buckets.map(bucketKey),
  run(tx, { buckets: names, cost }) {
    const buckets = names.map((name) => refilled(tx, name));
    if (!(cost > 0) || buckets.some(({ burst }) => cost > burst)) {
      abort("bad_cost", `${cost} is not positive, or is more than a bucket can hold`);
    }
    const waitsMs = buckets.map(({ tokens, perSecond }) => (1000 * (cost - tokens)) / perSecond);
    const retryAfterMs = Math.ceil(Math.max(0, ...waitsMs));
    if (retryAfterMs === 0) {
      buckets.forEach((bucket, index) => {
        tx.put(bucketKey(names[index]), { ...bucket, tokens: bucket.tokens - cost });
      });
    }
    return { allowed: retryAfterMs === 0, retryAfterMs };
  },
});

function refilled(tx: Transaction, name: string): Bucket {
  const bucket = tx.get<Bucket>(bucketKey(name)) ?? abort("no_plan", `${name} has no plan`);
  // Workers' clocks differ, so a later transaction may see an earlier time.
  const at = Math.max(bucket.at, tx.now);
  const earned = ((at - bucket.at) * bucket.perSecond) / 1000;
  return { ...bucket, tokens: Math.min(bucket.burst, bucket.tokens + earned), at };
}

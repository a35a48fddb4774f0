import assert from "node:assert/strict";
import test from "node:test";
import { Testbed } from "leaseflow/testing";

const allowed = { allowed: true, retryAfterMs: 0 };

async function openLimiter() {
  /** @type {Testbed<typeof import("./index.ts")>} */
  const limiter = new Testbed(new URL("index.ts", import.meta.url));
  await limiter.run("setPlan", { name: "ann", burst: 10, perSecond: 10 });
  await limiter.run("setPlan", { name: "acme", burst: 12, perSecond: 1 });
  /** @param {number} cost @param {string[]} buckets */
  const spend = (cost, ...buckets) => limiter.run("spend", { buckets, cost });
  return { limiter, spend };
}

test("a request that one bucket turns away costs the others nothing", async () => {
  const { spend } = await openLimiter();
  assert.deepEqual(await spend(8, "acme"), allowed);
  assert.deepEqual(await spend(6, "ann", "acme"), { allowed: false, retryAfterMs: 2000 });
  assert.deepEqual(await spend(10, "ann"), allowed);
});

test("a bucket refills with time, up to its burst", async () => {
  const { limiter, spend } = await openLimiter();
  await spend(10, "ann");
  limiter.now += 60_000;
  assert.deepEqual(await spend(10, "ann"), allowed);
  assert.deepEqual(await spend(1, "ann"), { allowed: false, retryAfterMs: 100 });
});

test("a clock that goes back and forth makes no tokens", async () => {
  const { limiter, spend } = await openLimiter();
  limiter.now -= 5000;
  assert.deepEqual(await spend(10, "ann"), allowed);
  limiter.now += 5000;
  assert.equal((await spend(1, "ann")).allowed, false);
});

import assert from "node:assert/strict";
import test from "node:test";
import { Testbed } from "leaseflow/testing";

/** @type {Testbed<typeof import("./index.ts")>} */
const books = new Testbed(new URL("index.ts", import.meta.url));

/** @param {Record<string, number>} legs */
const post = (legs) =>
  books.run("post", { legs: Object.entries(legs).map(([account, cents]) => ({ account, cents })) });

test("the books add up, and each balance is the sum of its lines", async () => {
  await post({ bank: -12_000, ann: 12_000 });
  for (let ride = 0; ride < 120; ride++) await post({ ann: -100, di: 80, fees: 20 });
  await assert.rejects(post({ di: 1, ann: -1 }), { code: "insufficient_funds" });
  await assert.rejects(post({ di: -1, ann: 2 }), { code: "invalid_arguments" });

  const balances = new Map();
  for await (const [key, { cents }] of books.entries("account:")) {
    balances.set(key.slice("account:".length), cents);
  }
  assert.deepEqual(Object.fromEntries(balances), { ann: 0, bank: -12_000, di: 9600, fees: 2400 });
  for (let [account, balance] of balances) {
    /** @type {any} */
    let after;
    do {
      const { lines, next } = await books.run("history", { account, after });
      for (const line of lines) {
        assert.equal(line.balance, balance);
        balance -= line.cents;
      }
      after = next;
    } while (after);
    assert.equal(balance, 0);
  }
});

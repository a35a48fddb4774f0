import assert from "node:assert/strict";
import test from "node:test";
import { Testbed } from "leaseflow/testing";

/** A Leaseflow of its own for each test, in which Ann has 100 cents. */
async function openBank() {
  /** @type {Testbed<typeof import("./workflows.ts")>} */
  const bank = new Testbed(new URL("workflows.ts", import.meta.url));
  await bank.put({ "wallet:ann": { cents: 100 } });
  return bank;
}

test("a payment moves money", async () => {
  const bank = await openBank();
  assert.deepEqual(await bank.run("pay", { from: "ann", to: "bo", cents: 30 }), { left: 70 });
  assert.deepEqual(await bank.get("wallet:bo"), { cents: 30 });
});

test("a short wallet pays nothing", async () => {
  const bank = await openBank();
  const paying = bank.run("pay", { from: "ann", to: "bo", cents: 101 });
  await assert.rejects(paying, { code: "insufficient_funds" });
  assert.equal(await bank.get("wallet:bo"), undefined);
});

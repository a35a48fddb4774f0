import assert from "node:assert/strict";
import test from "node:test";
import { Testbed } from "leaseflow/testing";

const [MINUTE_MS, DAY_MS] = [60_000, 24 * 3600_000];

async function openWallet() {
  /** @type {Testbed<typeof import("./index.ts")>} */
  const bank = new Testbed(new URL("index.ts", import.meta.url));
  bank.now = 20_000.5 * DAY_MS;
  await bank.run("topUp", { rider: "ann", cents: 900 });
  /** @param {string} topic */
  const told = async (topic) => (await bank.events(topic)).map((event) => event.value);
  return { bank, told };
}

test("each top-up that commits has one email", async () => {
  const { bank, told } = await openWallet();
  await assert.rejects(bank.run("topUp", { rider: "bo", cents: -1 }), { code: "bad_amount" });
  for (const _ of [1, 2]) await bank.run("topUp", { rider: "cy", cents: 5 }, { id: "once" });
  assert.deepEqual(await told("emails"), [
    { rider: "ann", cents: 900 },
    { rider: "cy", cents: 5 },
  ]);
  assert.deepEqual(await told("emails"), []);
});

test("a hold comes back at its time and no sooner, unless it is captured", async () => {
  const { bank } = await openWallet();
  await bank.run("hold", { rider: "ann", cents: 100 }, { id: "kept" });
  await bank.run("hold", { rider: "ann", cents: 300 }, { id: "lapsed" });
  await bank.run("capture", { name: "kept" });
  await bank.advance(10 * MINUTE_MS - 1);
  assert.equal(await bank.get("wallet:ann"), 500);
  await bank.advance(1);
  assert.equal(await bank.get("wallet:ann"), 800);
  await assert.rejects(bank.run("capture", { name: "lapsed" }), { code: "no_hold" });
});

test("each night reports once, however often the chain is started", async () => {
  const { bank, told } = await openWallet();
  await bank.run("capture", {
    name: await bank.run("hold", { rider: "ann", cents: 70 }, { id: "a" }),
  });
  for (const _ of [1, 2]) await bank.run("startNightly", null);
  await bank.advance(3 * DAY_MS);
  assert.deepEqual(await told("reports"), [
    { night: 20_001, cents: 70 },
    { night: 20_002, cents: 0 },
    { night: 20_003, cents: 0 },
  ]);
});

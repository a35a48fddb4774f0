import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import test from "node:test";
import { Client } from "leaseflow/client";
import { Testbed } from "leaseflow/testing";
import { startDev } from "../../sdk/typescript/test/cluster.js";

const DAY_MS = 24 * 3600_000;
const MODULE = join(import.meta.dirname, "index.ts");

const dev = await startDev(MODULE);
/** @type {Client<typeof import("./index.ts")>} */
const client = new Client({ urls: dev.url, timeoutMs: 60_000 });
test.after(() => dev.stop());

test("a bad ride is refused, and its id can be used again", async () => {
  const bad = client.run("ride", { rider: "a:b", driver: "di", cents: 1.5 }, { id: "ride-1" });
  await assert.rejects(bad, { name: "RefusedError", message: /^rider: .*; cents: / });
  await assert.rejects(bad, { code: "invalid_arguments" });
  // @ts-expect-error: the types come from the schema.
  await assert.rejects(client.run("ride", { rider: "cy", driver: "di" }), /cents/);
  const good = { rider: "cy", driver: "di", cents: 1 };
  assert.equal(await client.run("ride", good, { id: "ride-1" }), 1);
});

test("a rider's last 20 receipts come from a workflow, or from a listing", async () => {
  for (let cents = 1; cents <= 105; cents++) {
    await client.run("ride", { rider: "ann", driver: "di", cents });
  }
  await client.run("ride", { rider: "anne", driver: "di", cents: 1 });
  const receipts = await client.run("lastReceipts", { rider: "ann" });
  assert.deepEqual(
    receipts.map((receipt) => receipt?.cents),
    Array.from({ length: 20 }, (_, back) => 105 - back),
  );
  const listed = [];
  for await (const [, receipt] of client.entries("receipt:ann:", { reverse: true, limit: 20 })) {
    listed.push(receipt);
  }
  assert.deepEqual(listed, receipts);
  assert.equal((await client.run("lastReceipts", { rider: "ann", count: 100 })).length, 100);
});

test("midnight comes once a night", async () => {
  const rides = new Testbed(MODULE);
  rides.now = 20_000.5 * DAY_MS;
  for (const _ of [1, 2]) await rides.run("startPayouts", null);
  await rides.advance(2 * DAY_MS);
  const nights = (await rides.events("nights")).map(({ value }) => value.night);
  assert.deepEqual(nights, [20_001, 20_002]);
});

test("a night pays each driver once, though it is announced twice", async (t) => {
  const drivers = Array.from({ length: 50 }, (_, number) => `paid-${number}`);
  const earn = (/** @type {string} */ driver) =>
    client.run("ride", { rider: driver, driver, cents: 700 });
  const env = { ...process.env, LEASEFLOW_URL: dev.url };
  const payer = spawn(process.execPath, [join(import.meta.dirname, "payer.js")], {
    env,
    cwd: dev.dir,
  });
  t.after(() => payer.kill());
  for (const _ of [1, 2]) {
    await Promise.all(drivers.map(earn));
    const said = once(payer.stdout, "data", { signal: AbortSignal.timeout(60_000) });
    await client.run("midnight", { night: 7 });
    assert.equal(String(await said), "night 7 is paid\n");
  }

  const paid = new Map();
  for await (const { id, value } of client.events("transfers")) {
    if (value.driver.startsWith("paid-")) paid.set(id, `${value.driver} ${value.cents}`);
    if (paid.size === drivers.length) break;
  }
  assert.deepEqual([...paid.values()].sort(), drivers.map((driver) => `${driver} 700`).sort());
  // What they earned after being paid waits for the next night.
  for (const driver of drivers) assert.equal(await client.get(`earnings:${driver}`), 700);
});

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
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
  assert.equal(await client.run("ride", good, { id: "ride-1" }), "ride-1");
});

test("a live balance follows a ride and a payout", { timeout: 60_000 }, async (t) => {
  const env = { ...process.env, LEASEFLOW_URL: dev.url };
  const screen = spawn(process.execPath, [join(import.meta.dirname, "balance.js"), "lu"], { env });
  t.after(() => screen.kill());
  const lines = createInterface(screen.stdout)[Symbol.asyncIterator]();
  assert.equal((await lines.next()).value, "0 cents");
  await client.run("ride", { rider: "mo", driver: "lu", cents: 900 });
  assert.equal((await lines.next()).value, "900 cents");
  await client.run("payout", { key: "earnings:lu", night: 0 });
  assert.equal((await lines.next()).value, "0 cents");
  for await (const { id } of client.events("transfers")) return client.ack("transfers", [id]);
});

test("a statement has the rides of its dates, in pages, whatever is added meanwhile", async () => {
  /** @type {Testbed<typeof import("./index.ts")>} */
  const rides = new Testbed(MODULE);
  for (let cents = 1; cents <= 100; cents++) {
    rides.now = Math.floor(cents / 10) * DAY_MS;
    await rides.run("ride", { rider: "ann", driver: "di", cents }, { id: `r${100 + cents}` });
  }
  const week = { rider: "ann", fromMs: 2 * DAY_MS, toMs: 5 * DAY_MS };
  const first = await rides.run("statement", week);
  rides.now = week.toMs - 1;
  await rides.run("ride", { rider: "ann", driver: "di", cents: 999 });
  const second = await rides.run("statement", { ...week, after: first.next });
  assert.deepEqual([first.receipts.length, second.next], [20, undefined]);
  assert.deepEqual(
    [...first.receipts, ...second.receipts].map((receipt) => receipt.cents),
    Array.from({ length: 30 }, (_, back) => 49 - back),
  );
});

test("a rider has three open holds at most, until a ride or a release ends one", async () => {
  const rider = "bo";
  const tries = Array.from({ length: 20 }, () => client.run("hold", { rider, cents: 500 }));
  const held = (await Promise.allSettled(tries)).flatMap((it) => ("value" in it ? it.value : []));
  const open = async () => (await client.run("openHolds", { rider })).map(({ hold }) => hold);
  assert.deepEqual([await open(), held.length], [held.sort(), 3]);
  await client.run("ride", { rider, driver: "di", cents: 500, hold: held[0] });
  await client.run("release", { rider, hold: held[1] });
  assert.deepEqual(await open(), [held[2]]);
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

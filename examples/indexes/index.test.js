import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test from "node:test";
import { Client } from "leaseflow/client";
import { Testbed } from "leaseflow/testing";
import { startDev } from "../../sdk/typescript/test/cluster.js";

const MODULE = join(import.meta.dirname, "index.ts");

test("an email has one driver, and a driver that is removed leaves nothing", async () => {
  /** @type {Testbed<typeof import("./index.ts")>} */
  const bed = new Testbed(MODULE);
  const driver = { email: "Di@example.com", city: "oslo", rating: 4 };
  await bed.run("save", { key: "driver:di", driver });
  await assert.rejects(bed.run("save", { key: "driver:ed", driver }), { code: "email_taken" });
  const moved = { email: "new@example.com", city: "bergen", rating: 5 };
  await bed.run("save", { key: "driver:di", driver: moved });
  await bed.run("save", { key: "driver:ed", driver });
  assert.equal(await bed.run("byEmail", { email: "DI@example.com" }), "driver:ed");
  assert.deepEqual(await bed.range("rated:oslo"), {
    entries: [{ key: [4, "driver:ed"], value: null }],
  });
  for (const key of ["driver:di", "driver:ed"]) await bed.run("remove", { key });
  for await (const key of bed.keys()) assert.fail(`${key} is left`);
});

test("a backfill indexes old drivers once, while others change them", async (t) => {
  const dev = await startDev(MODULE);
  t.after(dev.stop);
  /** @type {Client<typeof import("./index.ts")>} */
  const client = new Client({ urls: dev.url, timeoutMs: 60_000 });
  const old = Array.from({ length: 200 }, (_, number) => ({
    key: `driver:${number}`,
    value: { email: `d${number}@example.com`, city: "oslo", rating: number / 50 },
  }));
  await writeFile(join(dev.dir, "old"), old.map((line) => JSON.stringify(line)).join("\n"));
  await dev.operate("import", join(dev.dir, "old"));
  assert.deepEqual(await client.run("best", { city: "oslo" }), []);

  const checkpoint = ["--dir", join(dev.dir, "checkpoint")];
  const backfill = dev.operate("each", "driver:", "--run", "backfill", ...checkpoint);
  for (const { key, value } of old.slice(100)) {
    await client.run("save", { key, driver: { ...value, rating: 0 } });
  }
  await backfill;
  const expected = old.slice(90, 100).map(({ key, value }) => ({ key, ...value }));
  assert.deepEqual(await client.run("best", { city: "oslo" }), expected.reverse());
  assert.equal(await client.run("byEmail", { email: "d7@example.com" }), "driver:7");
});

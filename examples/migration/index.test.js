import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test from "node:test";
import { Client } from "leaseflow/client";
import { startDev } from "../../sdk/typescript/test/cluster.js";

const WALLETS = 2500;

test("every wallet is migrated, and no top-up is lost meanwhile", async (t) => {
  const dev = await startDev(join(import.meta.dirname, "index.ts"));
  t.after(() => dev.stop());
  const cents = Array.from({ length: WALLETS }, (_, rider) => rider);
  const old = cents.map((value, rider) => JSON.stringify({ key: `wallet:${rider}`, value }));
  await writeFile(join(dev.dir, "old.jsonl"), old.join("\n"));
  await dev.operate("import", join(dev.dir, "old.jsonl"));

  const client = new Client({ urls: dev.url, timeoutMs: 60_000 });
  let isMigrating = true;
  const migration = dev
    .operate("each", "wallet:", "--run", "migrate", "--dir", dev.dir)
    .finally(() => (isMigrating = false));
  // Only the even ones, so that the migration alone can have changed the rest.
  for (let rider = 0; isMigrating; rider = (rider + 202) % WALLETS) {
    await client.run("topUp", { rider: String(rider), cents: 5 });
    cents[rider] += 5;
  }
  await migration;

  const lines = (await dev.operate("export", "--prefix", "wallet:")).trim().split("\n");
  const wallets = new Map(lines.map((line) => JSON.parse(line)).map((it) => [it.key, it.value]));
  const expected = cents.map((cents, rider) => [`wallet:${rider}`, { cents, currency: "EUR" }]);
  assert.deepEqual(Object.fromEntries(wallets), Object.fromEntries(expected));
});

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "leaseflow/client";
import { PATIENCE_MS, startDev } from "../../sdk/typescript/test/cluster.js";

/** It declines Bo. Its first answer about each driver is lost, and its second is an error. */
async function startBank() {
  const [paid, calls] = [new Map(), new Map()];
  const server = createServer(async (request, response) => {
    const { driver, cents } = /** @type {any} */ (await json(request));
    const status = driver === "bo" ? "declined" : "paid";
    if (status === "paid") paid.set(request.headers["idempotency-key"], cents);
    calls.set(driver, (calls.get(driver) ?? 0) + 1);
    if (calls.get(driver) === 1) response.destroy();
    else if (calls.get(driver) === 2) response.writeHead(500).end('{"status": "error"}');
    else response.end(JSON.stringify({ status }));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return { paid, url: `http://127.0.0.1:${/** @type {any} */ (server.address()).port}` };
}

test("a payout is paid once or returned once", { timeout: 2 * PATIENCE_MS }, async (t) => {
  const [dev, bank] = [await startDev(join(import.meta.dirname, "index.ts")), await startBank()];
  const env = { ...process.env, LEASEFLOW_URL: dev.url, BANK_URL: bank.url, RETRY_MS: "200" };
  const teller = spawn("node", [join(import.meta.dirname, "teller.js")], { env, stdio: "ignore" });
  t.after(() => (teller.kill(), dev.stop()));

  const client = new Client({ urls: dev.url, timeoutMs: PATIENCE_MS });
  await dev.operate("import", join(import.meta.dirname, "wallets.jsonl"));
  const drivers = ["ann", "bo"];
  const read = (/** @type {string} */ kind) =>
    Promise.all(drivers.map((driver) => client.get(`${kind}:${driver}`)));
  const states = async () => (await read("payout")).map(({ state }) => state);

  const tooMuch = client.run("startPayout", { driver: "ann", cents: 901 });
  await assert.rejects(tooMuch, { code: "insufficient_funds" });
  for (const id of drivers) await client.run("startPayout", { driver: id, cents: 300 }, { id });
  while ((await states()).includes("pending")) await sleep(50, null, { signal: t.signal });
  // As a second teller would, if it was given the same event.
  await client.run("finishPayout", { name: "bo", isPaid: false });

  assert.deepEqual(await states(), ["paid", "returned"]);
  assert.deepEqual(await read("wallet"), [600, 900]);
  assert.deepEqual([...bank.paid.values()], [300]);
});

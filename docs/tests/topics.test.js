// Checks what an operator is shown of events and timers that wait.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test, { after } from "node:test";
import { Client } from "leaseflow/client";
import {
  PATIENCE_MS,
  WORKFLOWS,
  eventually,
  startCluster,
} from "../../sdk/typescript/test/cluster.js";

const cluster = await startCluster();
after(cluster.stop);
const client = new Client({ urls: cluster.urls, timeoutMs: PATIENCE_MS });
const patient = { timeout: 2 * PATIENCE_MS };

/** The greatest of all workers. @param {string} series */
async function gauge(series) {
  const texts = await Promise.all(
    cluster.urls.map(async (url) => (await fetch(`${url}/metrics`)).text()),
  );
  const lines = texts
    .join("")
    .split("\n")
    .filter((line) => line.startsWith(`${series} `));
  return Math.max(...lines.map((line) => Number(line.slice(series.length))));
}

/** @param {string[]} args @returns {Promise<any[]>} */
async function peek(...args) {
  const lines = (await cluster.operate("topics", "peek", ...args)).split("\n");
  return lines.filter(Boolean).map((line) => JSON.parse(line));
}

test("one stuck event shows by its age, and a peek leases nothing", patient, async () => {
  const [age, began] = ['leaseflow_oldest_event_seconds{topic="payouts"}', Date.now()];
  const traceparent = `00-${"a".repeat(32)}-${"b".repeat(16)}-01`;
  await client.run("announce", { topic: "payouts", values: [1, 2] }, { traceparent });
  await eventually(async () => (await peek("payouts")).length === 2);
  const [{ id, emittedAtMs, ...rest }, ...others] = await peek("payouts", "--max", "1");
  assert.deepEqual([rest, others], [{ attempt: 0, traceparent, value: 1 }, []]);
  assert.ok(began <= emittedAtMs && emittedAtMs <= Date.now());

  const events = await eventually(async () => {
    const received = await client.receive("payouts", { leaseMs: 3_600_000 });
    return received.length > 0 && received;
  });
  assert.deepEqual(events[0], { id, attempt: 1, emittedAtMs, traceparent, value: 1 });
  await client.ack("payouts", [events[1].id]);
  const seconds = await eventually(async () => (await gauge(age)) > 4 && gauge(age));
  assert.ok(seconds <= (Date.now() - began) / 1000);
  assert.match(await cluster.operate("topics"), /^payouts +[12] +(\d+m )?\d+s$/m);
  await client.ack("payouts", [id]);
  await eventually(async () => (await gauge(age)) === 0);
  assert.deepEqual(await peek("payouts"), []);
});

test("a due timer that lacks its workflow fails the check, and is late", patient, async () => {
  const check = () => cluster.operate("status", "--check").then(() => "", String);
  const late = () => gauge("leaseflow_timers_late_seconds");
  await client.run("later", { name: "increment", args: { keys: ["a"] }, options: { atMs: 1e12 } });
  await eventually(() => client.get("a"));
  assert.ok((await late()) < 3600, "a time gone by means now");

  const less = join(cluster.dir, "less.js");
  const without = `import { workflow } from "leaseflow";
    export const later = workflow({ run: (tx) => tx.schedule("gone", null, { afterMs: 5000 }) });`;
  await writeFile(less, `${without} export const gone = workflow({ run() {} });`);
  await cluster.operate("deploy", less, "--allow-removing");
  const id = await client.run("later", null);
  await cluster.operate("deploy", WORKFLOWS, "--allow-removing");
  await eventually(async () => /a due timer cannot run gone/.test(await check()));
  await eventually(async () => (await late()) > 4);
  await client.cancel(id);
  await eventually(async () => (await check()) === "" && (await late()) === 0);
});

// A key that a request has just expired keeps its deadline for a while. No reader may see that.

import assert from "node:assert/strict";
import { join } from "node:path";
import test from "node:test";
import { Client } from "leaseflow/client";
import { PATIENCE_MS, eventually, startCluster } from "./cluster.js";

test("a key that has just expired is absent to every reader, and can be made again", async (t) => {
  const cluster = await startCluster();
  t.after(cluster.stop);
  const { operate } = cluster;
  await operate("archive", "start", `file://${join(cluster.dir, "archive")}`);
  const client = new Client({ urls: cluster.urls, timeoutMs: PATIENCE_MS });
  const keys = ["brief:count", "brief:entries", "brief:value"];
  await client.run(
    "calls",
    keys.map((key) => ["put", key, 7, { ttlMs: 2000 }]),
  );
  for (const key of keys) await eventually(async () => (await client.get(key)) === undefined);

  for await (const listed of client.keys("brief:")) assert.fail(listed);
  assert.equal((await operate("export")).trim(), "");
  const last = new Map();
  for await (const line of client.changes()) {
    if ("changes" in line) line.changes?.forEach((change) => last.set(change.key, change));
  }
  assert.deepEqual(
    keys.map((key) => last.get(key)),
    keys.map((key) => ({ key, deleted: true })),
  );

  await client.run("calls", [
    ["add", "brief:count", 1],
    ["sorted.put", "brief:entries", ["a"], 2],
    ["put", "brief:value", 3],
  ]);
  const reads = [
    ["get", "brief:count"],
    ["sorted.get", "brief:entries", ["a"]],
    ["get", "brief:value"],
  ];
  assert.deepEqual(await client.run("look", reads), [1, 2, 3]);
});

// Watches, on a secured cluster and on the testbed. The last test kills a worker.

import assert from "node:assert/strict";
import { join } from "node:path";
import test, { after } from "node:test";
import { Client } from "leaseflow/client";
import { Testbed } from "leaseflow/testing";
import { PATIENCE_MS, WORKFLOWS, startCluster } from "./cluster.js";

const cluster = await startCluster({ isSecured: true });
after(cluster.stop);

/** @param {string} name @param {string} scopes */
async function connect(name, scopes, options = {}) {
  const token = (await cluster.operate("tokens", "create", name, "--scopes", scopes)).trim();
  const caFile = join(cluster.dir, "certs/ca.pem");
  return new Client({ urls: cluster.urls, timeoutMs: PATIENCE_MS, caFile, token, ...options });
}

const client = await connect("app", "run");
const plain = await connect("plain", "run", { batching: false });
const patiently = { timeout: PATIENCE_MS };

for (const [key, each] of Object.entries({ client, plain, testbed: new Testbed(WORKFLOWS) })) {
  test(`a watch follows a key and a range until its signal: ${key}`, patiently, async () => {
    const stop = new AbortController();
    const reads = [
      ["get", key],
      ["sorted.range", `${key}:filed`],
    ];
    const results = each.watch("look", reads, stop);
    assert.deepEqual((await results.next()).value, [null, { entries: [] }]);
    const [counted] = await Promise.all([results.next(), each.run("increment", { keys: [key] })]);
    assert.deepEqual(counted.value, [1, { entries: [] }]);
    const filed = results.next();
    await each.run("put", { key, value: 1 });
    await each.run("file", { key: `${key}:filed`, count: 1 });
    assert.deepEqual((await filed).value, [1, { entries: [{ key: [0], value: { number: 0 } }] }]);
    const last = results.next();
    stop.abort();
    assert.equal((await last).done, true);
  });

  test(`an abort ends a watch, and a workflow is not run: ${key}`, patiently, async () => {
    await assert.rejects(each.watch("look", 7).next(), { name: "AbortedError", code: "exception" });
    const refused = { name: "RefusedError", message: /only a query can be watched/ };
    await assert.rejects(each.watch("increment", { keys: ["unwatched"] }).next(), refused);
    assert.deepEqual(await each.run("look", [["get", "unwatched"]]), [null]);
  });
}

for (const batching of [true, false]) {
  test(`a watch needs its scope, and ends with its token: ${batching}`, patiently, async () => {
    const other = await connect(`other-${batching}`, "run:increment", { batching });
    await assert.rejects(other.watch("look", []).next(), { code: "forbidden" });
    const brief = await connect(`brief-${batching}`, "run:look", { batching });
    const results = brief.watch("look", []);
    await results.next();
    const ended = assert.rejects(results.next(), { code: "unauthenticated" });
    await Promise.all([ended, cluster.operate("tokens", "revoke", `brief-${batching}`)]);
  });
}

test("a watch outlasts its worker", patiently, async () => {
  // Each client chooses its worker by chance.
  const clients = [];
  for (let index = 0; index < 6; index++) clients.push(await connect(`many-${index}`, "run"));
  const watches = clients.map((each) => each.watch("look", [["get", "outlasting"]]));
  const next = () => Promise.all(watches.map(async (each) => (await each.next()).value[0]));
  await next();
  const told = next();
  cluster.workers.slice(1).forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  await client.run("increment", { keys: ["outlasting"] });
  assert.deepEqual(await told, Array(6).fill(1));
});

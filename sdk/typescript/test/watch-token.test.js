import assert from "node:assert/strict";
import { join } from "node:path";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "leaseflow/client";
import { PATIENCE_MS, startCluster } from "./cluster.js";

test("a watch gives nothing that was written after its token's end", async (t) => {
  const cluster = await startCluster({ isSecured: true });
  t.after(cluster.stop);
  const caFile = join(cluster.dir, "certs/ca.pem");
  /** @param {string[]} args */
  async function connect(...args) {
    const token = (await cluster.operate("tokens", "create", ...args)).trim();
    const client = new Client({ urls: cluster.urls, timeoutMs: PATIENCE_MS, caFile, token });
    return { client, endMs: Number(token.split("_")[2]) };
  }
  const { client: writer } = await connect("writer", "--scopes", "run");
  const { client, endMs } = await connect("brief", "--scopes", "run:look", "--expires", "8s");
  const watch = client.watch("look", [["get", "seen"]])[Symbol.asyncIterator]();
  assert.deepEqual((await watch.next()).value, [null]);
  const refused = assert.rejects(watch.next(), { code: "unauthenticated" });
  await sleep(endMs + 20 - Date.now());
  await writer.run("put", { key: "seen", value: 1 });
  await refused;
});

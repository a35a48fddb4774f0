// Runs each recipe of ../guides/archive-recipes.md, on clusters of its own.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile, symlink, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Client } from "leaseflow/client";
import {
  CLONE,
  PATIENCE_MS,
  PROGRAM,
  WORKFLOWS,
  startDev,
} from "../../sdk/typescript/test/cluster.js";

const page = await readFile(join(CLONE, "docs/guides/archive-recipes.md"), "utf8");

/** @param {import("node:test").TestContext} t */
async function start(t) {
  const dev = await startDev(WORKFLOWS);
  t.after(dev.stop);
  return { ...dev, client: new Client({ urls: dev.url, timeoutMs: PATIENCE_MS }) };
}

/** @param {import("node:test").TestContext} t which is named for its recipe */
async function prepare(t) {
  const [old, fresh] = await Promise.all([start(t), start(t)]);
  const section = page.split("\n## ").find((section) => section.startsWith(t.name)) ?? "";
  const [[, name, code], [, , script]] = section.matchAll(/^```\w+ ?(.*)\n([^]*?)^```$/gm);
  await writeFile(join(old.dir, name), code);
  await symlink(join(CLONE, "node_modules"), join(old.dir, "node_modules"));
  const ARCHIVE = `file://${old.dir}/archive`;
  await old.client.run("put", { key: "ann", value: 5 });
  await old.operate("archive", "start", ARCHIVE);
  const PATH = `${dirname(PROGRAM)}:${process.env.PATH}`;
  const env = { ...process.env, PATH, ARCHIVE, LEASEFLOW_URL: old.url, NEW: fresh.url };
  return {
    old,
    follow: (more = {}) =>
      promisify(execFile)("bash", ["-euc", script], { cwd: old.dir, env: { ...env, ...more } }),
    read: (/** @type {string} */ name) => readFile(join(old.dir, name), "utf8"),
  };
}

describe("the archive's recipes", { concurrency: true, timeout: 3 * PATIENCE_MS }, () => {
  it("Undo a bad deploy", async (t) => {
    const { old, follow, read } = await prepare(t);
    await old.operate("deploy", WORKFLOWS);
    await old.client.run("put", { key: "ann", value: -1 });
    await follow({ GOOD: "1", BAD: "2" });
    assert.deepEqual([await read("harmed"), await read("earlier")], ["ann\n", "5\n"]);
  });

  it("Feed a warehouse", async (t) => {
    const { old, follow, read } = await prepare(t);
    await old.client.run("collect", { key: "fees", amount: 3 });
    await follow();
    await old.client.run("collect", { key: "fees", amount: 4 });
    await follow();
    const rows = Object.fromEntries(JSON.parse(await read("warehouse.json")).rows);
    assert.deepEqual(rows, { '["ann",null]': 5, '["fees",null]': 7 });
  });

  it("One cluster for each region", async (t) => {
    const [{ old, follow }, abroad] = await Promise.all([prepare(t), start(t)]);
    const values = ["bo", "last"].map((key) => ({ key, amount: 9 }));
    await old.client.run("announce", { topic: "abroad", values });
    // The first relay has done half of its work, and acknowledged none.
    let event;
    while (!event) [event] = await old.client.receive("abroad", { max: 1 });
    await abroad.client.run("collect", event.value, { id: event.id });
    const relay = follow({ ABROAD: abroad.url });
    t.after(() => relay.child.kill());
    const balances = () => Promise.all(values.map(({ key }) => abroad.client.get(key)));
    while ((await balances()).includes(undefined)) await Promise.race([relay, sleep(50)]);
    assert.deepEqual(await balances(), [9, 9]);
  });
});

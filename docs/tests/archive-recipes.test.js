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
  startCluster,
  startDev,
} from "../../sdk/typescript/test/cluster.js";

const page = await readFile(join(CLONE, "docs/guides/archive-recipes.md"), "utf8");

/** @param {import("node:test").TestContext} t */
async function start(t) {
  const dev = await startDev(WORKFLOWS);
  t.after(dev.stop);
  return { ...dev, client: new Client({ urls: dev.url, timeoutMs: PATIENCE_MS }) };
}

/** @param {import("node:test").TestContext} t whose name begins with its recipe's */
async function prepare(t) {
  const [old, fresh] = await Promise.all([start(t), start(t)]);
  const [title] = t.name.split(":");
  const section = page.split("\n## ").find((section) => section.startsWith(title)) ?? "";
  let script = "";
  for (const [, name, code] of section.matchAll(/^```\w+ ?(.*)\n([^]*?)^```$/gm)) {
    if (name) await writeFile(join(old.dir, name), code);
    else script += code;
  }
  await symlink(join(CLONE, "node_modules"), join(old.dir, "node_modules"));
  const ARCHIVE = `file://${old.dir}/archive`;
  await old.client.run("put", { key: "ann", value: 5 });
  await old.operate("archive", "start", ARCHIVE);
  const PATH = `${dirname(PROGRAM)}:${process.env.PATH}`;
  const env = { ...process.env, PATH, ARCHIVE, LEASEFLOW_URL: old.url, NEW: fresh.url };
  const read = (/** @type {string} */ name) => readFile(join(old.dir, name), "utf8");
  /** A cursor from after the last gap. @type {string | undefined} */
  let after;
  return {
    old,
    fresh,
    read,
    /** As if pasted into a shell, which goes on after a command that fails. */
    follow: (more = {}) =>
      promisify(execFile)("bash", ["-uc", script], { cwd: old.dir, env: { ...env, ...more } }),
    lines: async (/** @type {string} */ name) => (await read(name)).split("\n").slice(0, -1),
    /** One transaction. @param {any[][]} calls */
    async commit(...calls) {
      assert.doesNotMatch(JSON.stringify(await old.client.run("calls", calls)), /Error/);
    },
    /** @param {string[]} lines */
    async load(...lines) {
      await writeFile(join(old.dir, "import.jsonl"), lines.join("\n"));
      await old.operate("import", join(old.dir, "import.jsonl"));
    },
    /** Waits until the archive has two cuts from after that time. */
    async archiveThrough(unixMs = Date.now()) {
      const times = new Set();
      for await (const line of old.client.changes({ follow: true, after })) {
        if ("resolved" in line && Date.parse(line.resolved) > unixMs) times.add(line.resolved);
        if (times.size === 2) return;
      }
    },
    /** @param {() => Promise<unknown>} meanwhile */
    async makeGap(meanwhile) {
      await old.operate("archive", "stop");
      await meanwhile();
      await old.operate("archive", "start", ARCHIVE);
      await old.operate("export", "--cursor-file", join(old.dir, "past-gap"));
      after = await read("past-gap");
    },
  };
}

const UNDO = { GOOD: "1", BAD: "2" };
const FAR_MS = Date.parse("2100-01-01");

describe("the archive's recipes", { concurrency: true, timeout: 3 * PATIENCE_MS }, () => {
  it("Undo a bad deploy: every kind of key, after an earlier gap", async (t) => {
    const { old, follow, lines, commit, load, archiveThrough, makeGap } = await prepare(t);
    await makeGap(() => load('{"key":"total","value":12345678901234567891.00}'));
    await commit(
      ["put", "bo", 7],
      ["put", "hold", 30, { expiresAtMs: FAR_MS }],
      ["sorted.put", "book", [1, "a"], "first"],
      ["sorted.put", "book", [2], "untouched"],
    );
    await archiveThrough();
    await commit(["add", "total", 1]);
    await old.operate("deploy", WORKFLOWS);
    await load('{"key":"bo","value":8}');
    await commit(
      ["put", "new\nkey", 1],
      ["put", "ann", -1],
      ["delete", "bo"],
      ["put", "hold", 0],
      ["sorted.delete", "book", [1, "a"]],
      ["sorted.put", "book", [3], "bad"],
      ["add", "total", 1000],
    );
    await old.operate("rollback", "1");
    await commit(["add", "total", 5]);
    await commit(["put", "unharmed", 1]);
    await follow(UNDO);
    assert.deepEqual((await lines("earlier")).sort(), [
      '{"key":"ann","value":5}',
      '{"key":"bo","value":8}',
      '{"key":"book","sortKey":[1,"a"],"value":"first"}',
      '{"key":"book","sortKey":[3],"deleted":true}',
      `{"key":"hold","value":30,"expiresAtMs":${FAR_MS}}`,
      '{"key":"new\\nkey","deleted":true}',
      '{"key":"total","value":12345678901234567892}',
    ]);
    assert.equal((await lines("harmed")).length, 7);
    const deployments = (await lines("since")).map((line) => JSON.parse(line).deployment);
    assert.deepEqual(deployments, [2, 3]);
  });

  it("Undo a bad deploy: a timer that is due changes nothing that is read", async (t) => {
    const { old, fresh, follow, lines, read, archiveThrough } = await prepare(t);
    // At every cut a timer is waiting, and it is due by the time of the restore.
    const code = `import { workflow } from "leaseflow";
      export const harm = workflow({ run: (tx) => tx.put("ann", -1) });
      export const tick = workflow({ run(tx) {
        if (PAYS) tx.add("ann", 1);
        tx.schedule("tick", null, { afterMs: 50 });
      } });`;
    const deploy = async (/** @type {boolean} */ pays) => {
      await writeFile(join(old.dir, "ticks.ts"), code.replace("PAYS", `${pays}`));
      await old.operate("deploy", join(old.dir, "ticks.ts"), "--allow-removing");
    };
    await deploy(true);
    await old.client.run("tick", null);
    await archiveThrough();
    await deploy(false);
    const had = await old.client.get("ann");
    await old.client.run("harm", null);
    const { stderr } = await follow({ GOOD: "2", BAD: "3" });
    assert.deepEqual(await lines("earlier"), [`{"key":"ann","value":${had}}`]);

    // The copy can be opened as it says, and is then no longer read.
    await fresh.operate(...(/leaseflow (restore .*) --url/.exec(stderr)?.[1].split(" ") ?? []));
    while (Number(await fresh.client.get("ann")) <= Number(had)) await sleep(50);
    await assert.rejects(follow({ GOOD: "2", BAD: "3" }), /open already/);
    await assert.rejects(read("earlier"), { code: "ENOENT" });
  });

  it("Undo a bad deploy: the new cluster has a token and an authority of its own", async (t) => {
    const { old, follow, lines, commit, archiveThrough } = await prepare(t);
    const secured = await startCluster({ isSecured: true });
    t.after(secured.stop);
    await archiveThrough();
    await old.operate("deploy", WORKFLOWS);
    await commit(["put", "ann", -1]);
    const NEW_TOKEN = (await readFile(join(secured.dir, "admin.token"), "utf8")).trim();
    const NEW_CA = join(secured.dir, "certs/ca.pem");
    await follow({ ...UNDO, NEW: secured.urls[0], NEW_TOKEN, NEW_CA });
    assert.deepEqual(await lines("earlier"), ['{"key":"ann","value":5}']);
  });

  it("Undo a bad deploy: a gap that may hide harm, or a failed command, fails it", async (t) => {
    const { old, follow, read, commit, archiveThrough, makeGap } = await prepare(t);
    const fails = async (/** @type {object} */ more, /** @type {RegExp} */ reason) => {
      await writeFile(join(old.dir, "earlier"), "of another run");
      await assert.rejects(follow({ ...UNDO, ...more }), { stderr: reason });
      await assert.rejects(read("earlier"), { code: "ENOENT" });
    };
    await archiveThrough();
    await old.operate("deploy", WORKFLOWS);
    await fails({ GOOD: "99" }, /99/);
    await fails({ BAD: "99" }, /Error: there is no deployment 99/);
    await fails({ BAD: "1" }, /Error: .*does not go back/);
    await fails({ NEW: old.url }, /Command failed: leaseflow restore/);

    const [BAD] = /\d+/.exec(await old.operate("deploy", WORKFLOWS)) ?? [];
    await makeGap(() => commit(["put", "ann", -1]));
    await archiveThrough();
    await commit(["put", "ann", -2]);
    await fails({ BAD }, /Error: the archive has a gap/);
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

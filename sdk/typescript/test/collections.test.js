// Sorted collections and queries, in the testbed and on a cluster.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test, { after } from "node:test";
import { Client } from "leaseflow/client";
import { Testbed } from "leaseflow/testing";
import { PATIENCE_MS, WORKFLOWS, startCluster, startDev } from "./cluster.js";

const cluster = await startCluster();
after(cluster.stop);
const client = new Client({ urls: cluster.urls, timeoutMs: PATIENCE_MS });

/** @template T @param {AsyncIterable<T>} items */
async function all(items) {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

/** @param {string} name @param {(leaseflow: Pick<Testbed, "run" | "get" | "keys" | "entries">) => Promise<void>} body */
function inBoth(name, body) {
  test(`${name}, in the testbed`, () => body(new Testbed(WORKFLOWS)));
  test(`${name}, on a cluster`, () => body(client));
}

inBoth("ranges are in order, and see the run's own writes", async (leaseflow) => {
  const keys = [[-1.5], [2], [2, 0], [2, "a"], [10], ["10"], ["2"], ["～"], ["😀"]];
  const puts = keys.map((key) => ["sorted.put", "order", key, null]).reverse();
  const ranges = [
    {},
    { from: [2], to: [10], reverse: true },
    { prefix: [2], from: [2, 0], to: ["z"] },
    { from: [10], to: [2] },
  ].map((options) => ["sorted.range", "order", options]);
  const pages = (await leaseflow.run("calls", [...puts, ...ranges])).slice(keys.length);
  assert.deepEqual(
    pages,
    [keys, keys.slice(1, 4).reverse(), keys.slice(2, 4), []].map((found) => ({
      entries: found.map((key) => ({ key, value: null })),
    })),
  );
});

inBoth("pages are full, and go on from `next` in either direction", async (leaseflow) => {
  await leaseflow.run("file", { key: "long", count: 2500 });
  const range = async (/** @type {object} */ options) =>
    (await leaseflow.run("look", [["sorted.range", "long", options]]))[0];
  assert.equal((await range({})).entries.length, 100);
  for (const reverse of [false, true]) {
    const [sizes, numbers] = /** @type {number[][]} */ ([[], []]);
    for (let after = null; after !== undefined;) {
      const page = await range({ after, reverse, limit: 1000 });
      sizes.push(page.entries.length);
      for (const { value } of page.entries) numbers.push(value.number);
      after = page.next;
    }
    assert.deepEqual(sizes, [1000, 1000, 500]);
    assert.deepEqual(reverse ? numbers.reverse() : numbers, [...numbers.keys()]);
  }
});

inBoth("a collection is a key with no value, while it has entries", async (leaseflow) => {
  await leaseflow.run("file", { key: "kind:sorted", count: 1 });
  await leaseflow.run("put", { key: "kind:plain", value: 1 });
  for (const [method, ...rest] of [["get"], ["put", 1], ["delete"], ["add", 1], ["take", 1]]) {
    const calls = [[method, "kind:sorted", ...rest]];
    assert.match((await leaseflow.run("calls", calls))[0], /^TypeError: .*is a sorted collection/);
    await assert.rejects(leaseflow.run("regret", calls), /is a sorted collection/);
  }
  assert.match((await leaseflow.run("calls", [["sorted", "kind:plain"]]))[0], /a plain value/);
  await assert.rejects(leaseflow.get("kind:sorted"), { name: "RefusedError", code: "bad_request" });
  assert.deepEqual(Object.fromEntries(await all(leaseflow.entries("kind:"))), {
    "kind:plain": 1,
    "kind:sorted": null,
  });
  const swapped = await leaseflow.run("calls", [
    ["sorted.delete", "kind:sorted", [0]],
    ["get", "kind:sorted"],
    ["delete", "kind:plain"],
    ["sorted.put", "kind:plain", [1], 2],
    ["put", "kind:plain", 3],
  ]);
  assert.match(swapped.join(), /^,,,,TypeError/);
  assert.deepEqual(await all(leaseflow.keys("kind:")), ["kind:plain"]);
});

inBoth("a bad call says what is wrong, and has no effects", async (leaseflow) => {
  const badKeys = [null, "a", [], [null], [true], [[1]], Array(9).fill(1)];
  /** @type {[any[], RegExp][]} */
  const cases = [
    [["put", ["x".repeat(509)], 1], /sort key is too large/],
    [["put", [1], "x".repeat(1020)], /entry is too large/],
    [["put", [1]], /cannot carry undefined/],
    [["put", [1], 1, { ttlMs: 5 }], /cannot expire/],
    [["get"], /a sort key must be/],
    [["range", { from: 1 }], /a sort key must be/],
    [["range", { limit: 1001 }], /from 1 to 1000/],
    [["range", { limit: 0 }], /from 1 to 1000/],
    [["range", { reverse: "no" }], /true or false/],
    [["range", { start: [1] }], /options are/],
  ];
  for (const key of badKeys) cases.push([["put", key, 1], /a sort key must be/]);
  for (const [[method, ...rest], fault] of cases) {
    assert.match((await leaseflow.run("calls", [[`sorted.${method}`, "bad", ...rest]]))[0], fault);
  }
  const tooMany = leaseflow.run("file", { key: "bad", count: 10_001 });
  await assert.rejects(tooMany, { code: "limit_exceeded" });
  await assert.rejects(leaseflow.run("regret", [["sorted.put", "bad", [1], 1]]));
  assert.deepEqual(await all(leaseflow.keys("bad")), []);
});

inBoth("a query only reads, and leaves its id unused", async (leaseflow) => {
  const writes = [
    ...["put", "add", "take", "emit"].map((method) => [method, "seen", 1]),
    ["delete", "seen"],
    ["sorted.put", "seen", [1], 1],
    ["sorted.delete", "seen", [1]],
    ["schedule", "put", null, { afterMs: 0 }],
  ];
  for (const said of await leaseflow.run("look", writes)) assert.match(said, /a query only reads/);
  const id = { id: "asked" };
  assert.deepEqual(await leaseflow.run("look", [["get", "seen"]], id), [null]);
  await leaseflow.run("increment", { keys: ["seen"] });
  assert.deepEqual(await leaseflow.run("look", [["get", "seen"]], id), [1]);
  assert.match((await leaseflow.run("look", [["expire", "seen", 1e12]]))[0], /a query only reads/);
  await assert.rejects(leaseflow.run("look", null, id), { code: "exception" });
  assert.deepEqual(await leaseflow.run("increment", { keys: ["seen"] }, id), [2]);
  const timer = { name: "look", options: { afterMs: 0 } };
  await assert.rejects(leaseflow.run("later", timer), /a query has no effects/);
});

test("a key that has expired is not listed, and may become a collection", async () => {
  const bed = new Testbed(WORKFLOWS);
  for (const key of ["a", "b", "c"]) await bed.run("lend", key);
  assert.match((await bed.run("calls", [["sorted", "a"]]))[0], /a plain value/);
  await bed.advance(61_000);
  await bed.run("file", { key: "a", count: 1 });
  assert.deepEqual(await bed.range("b"), { entries: [] });
  assert.deepEqual(await all(bed.keys()), ["a"]);
  assert.match((await bed.run("calls", [["expire", "a", 1e12]]))[0], /is a sorted collection/);
});

test("the feed names no query or aborted run for deleting an expired key", async (t) => {
  const dev = await startDev(WORKFLOWS);
  t.after(dev.stop);
  await dev.operate("archive", "start", `file://${join(cluster.dir, "archive")}`);
  const puts = ["a", "b"].map((key) => ["put", key, 1, { ttlMs: 1 }]);
  await dev.operate("run", "calls", JSON.stringify(puts));
  await dev.operate("run", "look", '[["get","a"]]');
  await assert.rejects(dev.operate("run", "regret", '[["add","b",1]]'));
  const lines = (await dev.operate("changes")).split("\n").filter((it) => it.includes("deleted"));
  assert.deepEqual(
    lines.map((line) => JSON.parse(line).workflow),
    [undefined, undefined],
  );
});

test("a dry run shows entries, and writes none", async () => {
  const calls = [
    ["sorted.put", "dry", [2], "b"],
    ["sorted.delete", "dry", [1]],
    ["put", "dry", 1],
  ];
  const request = { method: "POST", body: JSON.stringify(calls) };
  /** @type {any} */
  const { writes } = await (await fetch(`${cluster.urls[0]}/v1/dry-runs/calls`, request)).json();
  assert.deepEqual(writes, [
    { key: "dry", sortKey: [1], deleted: true },
    { key: "dry", sortKey: [2], value: "b" },
  ]);
  assert.equal(await client.get("dry"), undefined);
});

test("entries survive an export and an import, and a backup and a restore", async (t) => {
  await client.run("file", { key: "copy", count: 3000 });
  await client.run("file", { key: "copy/0", count: 2 });
  const lines = async (/** @type {typeof cluster.operate} */ operate, prefix = "copy") =>
    (await operate("export", "--prefix", prefix)).trim().split("\n").sort();
  const exported = await lines(cluster.operate);
  assert.equal(new Set(exported).size, 3002);
  assert.deepEqual(await lines(cluster.operate, "copy/"), [
    '{"key":"copy/0","sortKey":[0],"value":{"number":0}}',
    '{"key":"copy/0","sortKey":[1],"value":{"number":1}}',
  ]);
  const listed = await cluster.operate("keys", "copy/", "--values");
  assert.equal(listed, '{"key":"copy/0","collection":true}\n');

  const files = { import: join(cluster.dir, "lines"), restore: join(cluster.dir, "backup") };
  await writeFile(files.import, exported.join("\n"));
  await cluster.operate("backup", files.restore);
  for (const [command, file] of Object.entries(files)) {
    const dev = await startDev(WORKFLOWS);
    t.after(dev.stop);
    await dev.operate(command, file);
    assert.deepEqual(await lines(dev.operate), exported);
    assert.match(await dev.operate("run", "look", '[["sorted.get","copy",[2999]]]'), /2999/);
  }

  await writeFile(files.import, '{"key":"copy","value":1}');
  await assert.rejects(cluster.operate("import", files.import), /"copy": .*a sorted collection/);
  await writeFile(files.import, '{"key":"p","value":1}\n{"key":"p","sortKey":[1],"value":1}');
  await assert.rejects(cluster.operate("import", files.import), /"p": .*a plain value/);
  assert.deepEqual(await lines(cluster.operate), exported);
});

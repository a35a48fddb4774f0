// The testbed, and that a cluster agrees with it.

import assert from "node:assert/strict";
import test from "node:test";
import { Client } from "leaseflow/client";
import { Testbed } from "leaseflow/testing";
import { PATIENCE_MS, WORKFLOWS, startCluster } from "./cluster.js";

/** @returns {Testbed<typeof import("./workflows.ts")>} */
const open = () => new Testbed(WORKFLOWS);

/** @param {Pick<Client, "run" | "get">} leaseflow */
async function transcript(leaseflow) {
  const calls = [
    () => leaseflow.run("increment", { keys: ["a", "a"] }, { id: "first" }),
    () => leaseflow.run("increment", { keys: ["a", "a"] }, { id: "first" }),
    () => leaseflow.run("increment", { keys: ["b"] }, { id: "first" }),
    () => leaseflow.run("decline", { key: "a" }, { id: "declined" }),
    () => leaseflow.run("absent", null),
    () => leaseflow.run("put", { key: "order", value: { z: 1, a: [0.1, 2 ** 53] } }),
    ...["throw", "spin", "sprawl", "bloat", "mangle"].map(
      (how) => () => leaseflow.run("misbehave", how, { id: how }),
    ),
    ...["a", "order", "misbehaved", "k".repeat(513)].map((key) => () => leaseflow.get(key)),
  ];
  const lines = [];
  for (const call of calls) {
    lines.push(JSON.stringify(await call().catch((error) => [error, error.message])));
  }
  return lines;
}

test("it gives the answers that a cluster gives, to the letter", async (t) => {
  const cluster = await startCluster();
  t.after(cluster.stop);
  const client = new Client({ urls: cluster.urls, timeoutMs: PATIENCE_MS });
  const expected = await transcript(client);
  assert.deepEqual(await transcript(new Testbed(WORKFLOWS)), expected);
  assert.match(expected.join(), /in step \\"the step\\", at workflows.ts:\d+/);
});

test("the test sets the time, and nothing carries over but keys", async () => {
  const [bed, other] = [open(), open()];
  bed.now = 1234;
  const [first, second] = await Promise.all([bed.run("observe", {}), bed.run("observe", {})]);
  assert.deepEqual([first.now, first.runs, second.runs], [1234, 1, 1]);
  assert.notEqual(first.random, second.random);
  assert.equal((await other.run("observe", {})).random, first.random);
  assert.match(bed.logs[0], /observing.*1234/);

  await bed.put({ zero: 0 });
  assert.deepEqual([await bed.get("zero"), await other.get("zero")], [0, undefined]);
  bed.close();
  await assert.rejects(bed.get("zero"), /closed/);
});

test("every run has an id, as a client's does", async () => {
  const bed = open();
  for (const id of ["testbed-1", "testbed-2"]) {
    await assert.rejects(bed.run("decline", { key: "a" }), { id });
    await assert.rejects(bed.run("increment", { keys: [] }, { id }), { code: "id_reused" });
  }
});

test("a module that does not load fails the first call, with its file and line", async () => {
  const bed = new Testbed(new URL("cluster.js", import.meta.url));
  await assert.rejects(bed.get("a"), /cluster\.js:3/);
});

test("keys expire by its own clock", async () => {
  const testbed = open();
  await testbed.run("lend", "book");
  await testbed.advance(59_999);
  assert.equal(await testbed.get("book"), 1);
  await testbed.advance(1);
  assert.equal(await testbed.get("book"), undefined);
});

test("a timer that fails makes advance throw, once the others have run", async () => {
  const testbed = open();
  /** @param {string} name @param {unknown} args @param {number} afterMs */
  const later = (name, args, afterMs) =>
    testbed.run("later", { name, args, options: { afterMs, id: `at-${afterMs}` } });
  await later("misbehave", "throw", 1);
  await later("misbehave", "sprawl", 2);
  await later("increment", { keys: ["rung"] }, 3);
  await later("misbehave", "sprawl", 11);
  await later("decline", { key: "a" }, 21);
  const message = /the timer of misbehave failed, and 1 more after it: .*Error/;
  const thrown = { name: "AbortedError", code: "exception", id: "at-1", message };
  await assert.rejects(testbed.advance(10), thrown);
  assert.equal(await testbed.get("rung"), 1);
  await assert.rejects(testbed.advance(10), { code: "limit_exceeded", id: "at-11" });
  await testbed.advance(10);
});

test("a time before 2001 throws, unless its own clock is as early", async () => {
  const testbed = open();
  const early = () => testbed.run("later", { name: "observe", options: { atMs: 600_000 } });
  await assert.rejects(early(), { code: "exception", message: /before 2001/ });
  testbed.now = 0;
  await early();
});

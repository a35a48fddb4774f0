// What untyped code may pass by mistake is refused, and never taken for something else.

import assert from "node:assert/strict";
import test, { after } from "node:test";
import { Client } from "leaseflow/client";
import { Testbed } from "leaseflow/testing";
import { PATIENCE_MS, WORKFLOWS, startDev } from "./cluster.js";

const dev = await startDev(WORKFLOWS);
after(dev.stop);
const connect = (options = {}) => new Client({ urls: dev.url, timeoutMs: PATIENCE_MS, ...options });
const refused = { name: "RefusedError", code: "bad_request" };
/** @type {any[]} */
const notStrings = [null, 17, NaN, true, ["a"], new Date(0)];

test("an id, a key or a topic that is not a string is refused", async () => {
  for (const client of [connect(), connect({ batching: false })]) {
    for (const id of notStrings) {
      await assert.rejects(client.run("increment", { keys: ["credit"] }, { id }), refused);
    }
    for (const name of [...notStrings, undefined]) {
      await assert.rejects(client.run(name, {}), refused);
      await assert.rejects(client.cancel(name), refused);
      await assert.rejects(client.outcome(name), refused);
      await assert.rejects(client.get(name), refused);
      await assert.rejects(client.receive(name), refused);
      await assert.rejects(client.ack(name, []), refused);
    }
    assert.deepEqual(await client.get("credit"), undefined);
  }
});

test("the testbed refuses what the client does", async () => {
  const bed = new Testbed(WORKFLOWS);
  for (const name of notStrings) {
    await assert.rejects(bed.run("increment", { keys: ["credit"] }, { id: name }), refused);
    await assert.rejects(bed.run(name, {}), refused);
    await assert.rejects(bed.get(name), refused);
    await assert.rejects(bed.events(name), refused);
  }
  assert.equal(await bed.get("credit"), undefined);
});

test("an id in the place of the options is refused, and not left out", async () => {
  for (const runner of [connect(), new Testbed(WORKFLOWS)]) {
    for (const id of /** @type {any[]} */ (["payment-1", 17])) {
      await assert.rejects(runner.run("increment", { keys: ["twice"] }, id), refused);
    }
    assert.equal(await runner.get("twice"), undefined);
  }
});

test("a listing with a bad bound is refused, and does not look empty", async () => {
  /** @type {any} */
  const nothing = null;
  await assert.rejects(connect().keys(nothing).next(), refused);
  for (const options of [{ start: nothing }, { limit: nothing }, { limit: NaN }]) {
    await assert.rejects(connect().keys("", options).next(), refused);
  }
});

test("a time that is not a number is refused, and harms no other call", async () => {
  const client = connect();
  await client.run("put", { key: "beside", value: 1 });
  for (const firstSentMs of /** @type {any[]} */ ([BigInt(Date.now()), null, NaN])) {
    const [beside] = await Promise.all([
      client.get("beside"),
      assert.rejects(client.run("increment", { keys: ["dated"] }, { firstSentMs }), refused),
      assert.rejects(client.cancel("dated", { firstSentMs }), refused),
      assert.rejects(client.outcome("dated", { firstSentMs }), refused),
    ]);
    assert.equal(beside, 1);
  }
  assert.equal(await client.get("dated"), undefined);
});

test("arguments that JSON would turn into something else are an error", async () => {
  const client = connect();
  const lost = [[undefined], Array(1), [() => 1], [Symbol()], new Date(NaN), Promise.resolve(1)];
  const unseen = [new Set([1]).values(), new URLSearchParams("a=1"), new Error("a"), new WeakMap()];
  for (const value of unseen) {
    await assert.rejects(client.run("put", { key: "lost", value }), TypeError);
  }
  for (const value of [...lost, new Number(NaN), new Number(2 ** 60), /a/, new ArrayBuffer(1)]) {
    await assert.rejects(client.run("put", { key: "lost", value }), TypeError);
  }
  await assert.rejects(
    client.run("observe", () => 1),
    TypeError,
  );
  const value = { absent: undefined, at: new Date(0), boxed: new Number(1), none: [null] };
  Object.assign(value, { empty: [{}, [], new (class {})(), new String(""), new Boolean(false)] });
  Object.assign(value, { bytes: [new Uint8Array(1), new Uint8Array(0)] });
  await client.run("put", { key: "kept", value });
  assert.deepEqual(await client.get("kept"), JSON.parse(JSON.stringify(value)));
});

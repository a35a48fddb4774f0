// What untyped code may pass by mistake is refused, and never taken for something else.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test, { after } from "node:test";
import { runInNewContext } from "node:vm";
import { Client, UnknownError } from "leaseflow/client";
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

test("an option that a call does not know, or of another type, is refused", async () => {
  const [client, bed] = [connect(), new Testbed(WORKFLOWS)];
  /** @type {any[]} */
  const mistakes = [{ idempotencyKey: "a" }, ["a"], new Map([["id", "a"]]), { timeoutMs: "5000" }];
  for (const options of [...mistakes, { timeoutMs: null }, AbortSignal.abort()]) {
    const calls = [client, bed].flatMap((runner) => [
      runner.run("increment", { keys: ["unpaid"] }, options),
      runner.watch("observe", {}, options).next(),
    ]);
    calls.push(client.get("a", options), client.outcome("a", options), client.cancel("a", options));
    calls.push(client.receive("a", options), client.ack("a", [], options));
    const loops = [client.keys("", options), client.changes(options), client.events("a", options)];
    calls.push(...loops.map((loop) => loop.next()));
    await Promise.all(
      calls.map((call) => assert.rejects(call, { ...refused, message: /option|timeoutMs/ })),
    );
  }
  assert.equal(await client.get("unpaid"), undefined);
  assert.throws(() => connect({ url: dev.url }), TypeError);
});

test("an error, or a copy of one, stands for its id", async () => {
  const [client, identity] = [connect(), { id: "in-doubt", firstSentMs: Date.now() }];
  const error = Reflect.construct(UnknownError, ["timeout", "it is late", identity]);
  for (const options of [error, { ...error, timeoutMs: PATIENCE_MS }, identity]) {
    assert.deepEqual(await client.run("increment", { keys: ["doubted"] }, options), [1]);
    assert.equal((await client.cancel(error.id, options)).status, "committed");
    await assert.rejects(client.cancel("another", options), refused);
  }
});

test("an instance whose state JSON would leave out is an error", async () => {
  class Money {
    #cents = 250;
    get cents() {
      return this.#cents;
    }
  }
  class Euros extends Money {
    currency = "EUR";
  }
  class Open {
    cents = 250;
    static #MAX = 5;
    #isOwed() {}
    get #euros() {
      return Open.#MAX;
    }
    check() {
      return [this.#isOwed(), this.#euros].map(this.#isOwed);
    }
  }
  class Tagged {
    #cents = 250;
    currency = "EUR";
    [Symbol.toStringTag] = "Tagged";
    static centsOf = (/** @type {Tagged} */ tagged) => tagged.#cents;
  }
  class Closed {
    cents = () => 250;
  }
  const hiding = [new Money(), [new Euros()], new Tagged(), new Closed()];
  for (const runner of [connect(), new Testbed(WORKFLOWS)]) {
    for (const value of [...hiding, Object.create({ cents: 250 })]) {
      await assert.rejects(runner.run("put", { key: "wallet", value }), TypeError);
    }
    await runner.run("put", { key: "wallet", value: [new Open(), runInNewContext("({})")] });
    assert.deepEqual(await runner.get("wallet"), [{ cents: 250 }, {}]);
  }
});

test("a large counter is read exactly, however it was spelled", async () => {
  const spellings = ["12345678901234567891.00", "-1.2345678901234567891E19", "1e16", "6.02e+23"];
  const file = join(dev.dir, "counters.jsonl");
  await writeFile(
    file,
    spellings.map((it, index) => `{"key":"large:${index}","value":${it}}\n`),
  );
  await dev.operate("import", file);
  const client = connect();
  const read = await Promise.all(spellings.map((_, index) => client.get(`large:${index}`)));
  assert.deepEqual(read, [12345678901234567891n, -12345678901234567891n, 10n ** 16n, 6.02e23]);
});

test("options after the options are refused", async (context) => {
  const bed = new Testbed(WORKFLOWS);
  context.after(() => bed.close());
  for (const it of /** @type {any[]} */ ([connect(), bed])) {
    await assert.rejects(it.run("increment", { keys: ["late"] }, {}, { id: "late" }), refused);
    await assert.rejects(it.keys("", {}, { limit: 1 }).next(), refused);
    assert.deepEqual(await it.run("increment", { keys: ["late"] }, {}, undefined), [1]);
  }
});

test("a private field is found however its class is written, and only in code", async () => {
  const put = (/** @type {string} */ body) => {
    const value = runInNewContext(
      `const _Money_cents = new WeakMap(), cents = new WeakMap(); new class { unit = 1; ${body} }`,
    );
    return connect().run("put", { key: "spelled", value });
  };
  for (const body of [
    "// #cents (a whole number)\n #cents = 5; get cents() { return this.#cents }",
    "#cents = 5; get cents() { return this\n  .#cents }",
    "constructor({ cents } = {}) { if (cents) {} _Money_cents.set(this, 5) }",
    "constructor() { cents.set(this, 5) } get cents() { return cents.get(this) }",
  ]) {
    await assert.rejects(put(body), /JSON cannot carry/, body);
  }
  await put("constructor() { Reflect.set(this, 'a', 5) } a() { Reflect.get(this, 'a') }");
  await put("link() { return 'docs.#a' } // Rounds.\n #round() {} show() { this.#round() }");
});

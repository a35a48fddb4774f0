// Loops that share a topic, and whose events take long.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import test, { after } from "node:test";
import { Client } from "leaseflow/client";
import { CLONE, PATIENCE_MS, eventually, startCluster } from "./cluster.js";

const cluster = await startCluster();
after(cluster.stop);
const client = new Client({ urls: cluster.urls, timeoutMs: PATIENCE_MS });
const patient = { timeout: 3 * PATIENCE_MS };

/** Each takes the milliseconds in an event's value. */
const PROVIDERS = {
  awaits: "await new Promise((wake) => setTimeout(wake, value))",
  "blocks its thread": "Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, value)",
};

/**
 * Four programs, each with the events that it has begun to pay.
 * @param {import("node:test").TestContext} t @param {string} topic @param {string} provider
 */
async function startLoops(t, topic, provider, options = {}) {
  const program = `
    import { Client } from "leaseflow/client";
    console.log("null");
    for await (const { id, value, attempt } of new Client().events("${topic}", ${JSON.stringify(options)})) {
      console.log(JSON.stringify({ id, value, attempt }));
      if (value) ${provider};
    }`;
  const env = { ...process.env, LEASEFLOW_URL: cluster.urls.join() };
  const loops = Array.from({ length: 4 }, () => {
    const child = spawn(process.execPath, ["--input-type=module", "-e", program], {
      env,
      cwd: CLONE,
    });
    t.after(() => child.kill());
    const loop = { child, isUp: false, paid: /** @type {any[]} */ ([]) };
    createInterface(child.stdout).on("line", (line) => {
      if (loop.isUp) loop.paid.push(JSON.parse(line));
      loop.isUp = true;
    });
    return loop;
  });
  await eventually(async () => loops.every((loop) => loop.isUp));
  return loops;
}

/** What has been paid, once nothing is left. @param {string} topic @param {{ paid: any[] }[]} loops @param {number} count */
async function allPaid(topic, loops, count) {
  const paid = () => loops.flatMap((loop) => loop.paid);
  await eventually(async () => new Set(paid().map(({ id }) => id)).size === count);
  await eventually(async () => {
    const overview = /** @type {any} */ (
      await (await fetch(`${cluster.urls[0]}/v1/overview`)).json()
    );
    return overview.backlog?.topics[topic] === 0;
  });
  return paid();
}

for (const [number, [how, provider]] of Object.entries(PROVIDERS).entries()) {
  test(
    `four default loops share 100 payouts, each made once, if a handler ${how}`,
    patient,
    async (t) => {
      const topic = `payouts-${number}`;
      const loops = await startLoops(t, topic, provider);
      await client.run("announce", { topic, values: Array(100).fill(500) });
      assert.equal((await allPaid(topic, loops, 100)).length, 100);
      for (const { paid } of loops) assert.ok(paid.length >= 10, `one made ${paid.length}`);
    },
  );

  test(
    `loops share events that turn slow, and count no attempt for that, if a handler ${how}`,
    patient,
    async (t) => {
      const topic = `turning-${number}`;
      const loops = await startLoops(t, topic, provider, { leaseMs: 4000 });
      await client.run("announce", {
        topic,
        values: [...Array(200).fill(0), ...Array(56).fill(400)],
      });
      const paid = await allPaid(topic, loops, 256);
      assert.deepEqual(
        paid.map(({ attempt }) => attempt),
        Array(256).fill(1),
      );
      for (const loop of loops) assert.ok(loop.paid.some(({ value }) => value));
    },
  );

  test(`a loop that is killed repeats at most two, if a handler ${how}`, patient, async (t) => {
    const topic = `killed-${number}`;
    const loops = await startLoops(t, topic, provider, { leaseMs: 4000 });
    await client.run("announce", { topic, values: Array(100).fill(150) });
    await eventually(async () => loops[0].paid.length >= 6);
    loops[0].child.kill("SIGKILL");
    const { length } = await allPaid(topic, loops, 100);
    assert.ok(length <= 102, `${length} were made`);
  });
}

test("a loop gives out no event that another consumer has been given since", patient, async () => {
  await client.run("announce", { topic: "overtaken", values: [1, 2, 3, 4, 5] });
  const stop = new AbortController();
  const [given, taken] = /** @type {number[][]} */ ([[], []]);
  for await (const { value } of client.events("overtaken", { leaseMs: 1, signal: stop.signal })) {
    if (given.push(value) === 2) {
      // This outlasts the lease of all that the loop holds.
      while (taken.length < 4)
        taken.push(...(await client.receive("overtaken")).map((it) => it.value));
      await client.run("announce", { topic: "overtaken", values: [6] });
    }
    if (value === 6) stop.abort();
  }
  assert.deepEqual(given, [1, 2, 6]);
});

test(
  "an event that is put off comes again after its delay, and the loop goes on",
  patient,
  async () => {
    await client.run("announce", { topic: "busy", values: [1, 2] });
    const [given, began] = [/** @type {number[][]} */ ([]), performance.now()];
    let last;
    for await (const event of client.events("busy", { leaseMs: 3_600_000 })) {
      assert.throws(() => event.retryIn(NaN), { code: "bad_request" });
      if (last) assert.throws(last.retryIn.bind(last, 1), /before the loop goes on/);
      last = event;
      if (given.push([event.value, event.attempt]) === 1) event.retryIn(3000);
      if (given.length === 3) break;
    }
    assert.deepEqual(given.sort(), [
      [1, 1],
      [1, 2],
      [2, 1],
    ]);
    assert.ok(performance.now() - began > 2700);
    assert.ok(last);
    const lost = { id: last.id, attempt: last.attempt + 1 };
    assert.deepEqual(await client.lease("busy", [last], 0), []);
    assert.deepEqual(await client.lease("busy", [lost], 0), [last.id]);
  },
);

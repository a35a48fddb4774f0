// Checks what ../reference promises of reads, watches, topics and timers, across workers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { get } from "node:http";
import { join } from "node:path";
import test, { after } from "node:test";
import { eventually, startCluster } from "../../sdk/typescript/test/cluster.js";
import { SCRIPTED, call, commit, parseLines, patient } from "./calls.js";

const { urls, dir, operate, stop } = await startCluster();
after(stop);
await operate("deploy", SCRIPTED);
const [one, other] = urls;

test("an absent key or outcome is told from any other 404", patient, async () => {
  for (const [path, ending] of [
    ["keys", "has no value"],
    ["outcomes", "has no outcome yet"],
  ]) {
    const { http, code, message } = await call(one, `GET /v1/${path}/absent`);
    assert.deepEqual([http, code, message.slice(-ending.length)], [404, "not_found", ending]);
  }
});

test("another version of the batched protocol gets 426", patient, async () => {
  for (const version of [1, 999]) {
    const headers = { connection: "upgrade", upgrade: `leaseflow-batch/${version}` };
    const [response] = await once(get(`${one}/v1/batch`, { headers }), "response");
    assert.equal(response.resume().statusCode, 426);
  }
});

test("a range over HTTP has the latest write, and is what a workflow gets", patient, async () => {
  const ranges = [
    {},
    { reverse: true, limit: 1 },
    { prefix: ["a"], from: ["a", 1], to: ["b"] },
    { after: ["a", 1] },
  ];
  for (const [turn, range] of ranges.entries()) {
    const source = `tx.sorted("ranged").put(["a", ${turn}], ${turn});
      return tx.sorted("ranged").range(${JSON.stringify(range)})`;
    const page = await commit(urls[turn % 3], source);
    assert.equal(page.entries.at(-1).value, turn);
    const answer = await call(urls[(turn + 1) % 3], "POST /v1/ranges/ranged", range);
    assert.deepEqual(answer, { ...page, http: 200 });
  }
});

test("a listing has the latest value, and does not take its lease", patient, async () => {
  for (let count = 1; count <= 5; count++) {
    await commit(one, `tx.put("held", ${count})`);
    assert.deepEqual((await call(other, "GET /v1/keys?prefix=held&values=true")).values, [count]);
    assert.notEqual((await call(other, "GET /v1/leases/held")).holder, "worker-1");
  }
});

test("`receive` takes each option up to its bound", patient, async () => {
  const bounds = { max: 10_000, waitMs: 60_000, leaseMs: 12 * 3_600_000 };
  const waiting = call(other, "POST /v1/topics/bounded/receive", bounds);
  await commit(one, `tx.emit("bounded", 7)`);
  assert.equal((await waiting).events[0].value, 7);
  for (const [name, most] of Object.entries(bounds)) {
    const { code } = await call(other, "POST /v1/topics/bounded/receive", { [name]: most + 1 });
    assert.equal(code, "bad_request", name);
  }
});

test("no listing or export shows what events and timers are kept in", patient, async () => {
  const names = async () => [(await operate("export")).split("\n").sort(), await operate("keys")];
  const before = await names();
  await commit(one, `tx.emit("hidden", 1); tx.schedule("script", "", { afterMs: 3600000 })`);
  await eventually(async () => (await call(other, "POST /v1/topics/hidden/receive", {})).events[0]);
  assert.deepEqual(await names(), before);
});

test("a page has 1,000 keys at most", patient, async () => {
  const lines = Array.from({ length: 1100 }, (_, n) => `{"key":"many:${n}","value":0}\n`);
  await writeFile(join(dir, "many"), lines.join(""));
  await operate("import", join(dir, "many"));
  const { keys, next } = await call(one, "GET /v1/keys?prefix=many:&limit=1000");
  assert.ok(keys.length <= 1000 && next !== null);
  assert.equal((await call(one, "GET /v1/keys?prefix=many:&limit=1001")).code, "bad_request");
});

test(
  "a failure is a timer's outcome, with one dead letter, and a query's leaves none",
  patient,
  async () => {
    const asked = await call(one, "POST /v1/workflows/ask", "null.x", {
      "idempotency-key": "asked",
    });
    assert.equal(asked.code, "exception");
    await eventually(() => operate("failures", "--workflow", "ask"));

    /** @param {string} id */
    const ring = async (id) => {
      await commit(one, `tx.schedule("failUnless", "mended", { afterMs: 0, id: "${id}" })`);
      return eventually(async () => (await call(other, `GET /v1/outcomes/${id}`)).status);
    };
    assert.equal(await ring("early"), "aborted");
    await commit(one, `tx.put("mended", true)`);
    assert.deepEqual([await ring("early"), await ring("late")], ["aborted", "committed"]);
    assert.equal((await call(other, "GET /v1/keys/mended:runs")).value, 1);
    assert.deepEqual(
      parseLines(await operate("dead-letters")).map(({ id }) => id),
      ["early"],
    );
  },
);

test("a watch that waits is told of a deploy that changes its result", patient, async () => {
  /** @param {number} edition */
  const deploy = async (edition) => {
    const source = `import { query } from "leaseflow"; export * from ${JSON.stringify(SCRIPTED)};
      export const edition = query({ run: () => ${edition} });`;
    await writeFile(join(dir, "edition.js"), source);
    await operate("deploy", join(dir, "edition.js"));
  };
  await deploy(1);
  const { digest } = await call(one, "POST /v1/watch/edition", null);
  // Longer than the test may take, so that only the deploy can end the wait.
  const headers = { "leaseflow-seen": digest, "leaseflow-timeout-ms": String(2 * patient.timeout) };
  const told = call(other, "POST /v1/watch/edition", null, headers);
  const metrics = async () => (await fetch(`${other}/metrics`)).text();
  await eventually(async () => /^leaseflow_watches 1/m.test(await metrics()));
  await deploy(2);
  assert.equal((await told).result, 2);
});

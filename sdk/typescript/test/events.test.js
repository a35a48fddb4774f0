import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import test, { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "leaseflow/client";
import { CLONE, PATIENCE_MS, eventually, startCluster } from "./cluster.js";

const cluster = await startCluster();
after(cluster.stop);
const [one, other] = cluster.urls.map((url) => new Client({ urls: url, timeoutMs: PATIENCE_MS }));
const patient = { timeout: 2 * PATIENCE_MS };

/** @param {Client} client @param {string} topic @param {number} count @param {number} [leaseMs] */
async function take(client, topic, count, leaseMs) {
  const events = [];
  while (events.length < count) events.push(...(await client.receive(topic, { leaseMs })));
  return events.sort((a, b) => a.value - b.value);
}

test("an event comes again, with its id, until it is acknowledged", patient, async () => {
  await one.run("announce", { topic: "again", values: [1, 2] });
  const [first, second] = await take(other, "again", 2, 1);
  await one.ack("again", [first.id, first.id, "no such id"]);
  await one.ack("another", [second.id]);
  assert.deepEqual(await take(one, "again", 1, 1), [{ ...second, attempt: 2 }]);
  await other.ack("again", [second.id]);
  assert.deepEqual(await one.receive("again"), []);
});

test("a loop acknowledges only the events that it went past", patient, async () => {
  await one.run("announce", { topic: "loop", values: [1, 2, 3] });
  for await (const { value } of other.events("loop", { leaseMs: 1 })) if (value === 2) break;
  const left = await take(one, "loop", 2);
  assert.deepEqual([left[0].value, left[1].value], [2, 3]);
});

test("a timer runs under its first id and time, and can be cancelled", patient, async () => {
  const atMs = Date.now() + 300;
  const later = (/** @type {string} */ name, /** @type {object} */ options) =>
    one.run("later", { name, args: { keys: ["never"] }, options });
  assert.equal(await later("observe", { atMs, id: "alarm" }), "alarm");
  await later("observe", { afterMs: 0, id: "alarm" });
  await assert.rejects(later("increment", { afterMs: 0, id: "alarm" }), /id_reused/);
  assert.ok((await eventually(() => other.outcome("alarm"))).result.now >= atMs);
  assert.equal((await other.cancel(await later("increment", { afterMs: 1e9 }))).status, "aborted");
  const past = await later("observe", { atMs: 1e12 });
  await eventually(() => other.outcome(past));
  assert.equal(await one.get("never"), undefined);
});

test("a timer cannot have the id of the run that sets it", patient, async () => {
  const timer = {
    name: "increment",
    args: { keys: ["never"] },
    options: { atMs: 1e12, id: "own" },
  };
  const refusal = { code: "exception", message: /own id/ };
  await assert.rejects(one.run("later", timer, { id: "own" }), refusal);
});

test("a timer that gives its own id to another throws, whoever runs it", patient, async () => {
  const again = (/** @type {string} */ id) => ({ name: "observe", options: { atMs: 1e12, id } });
  const later = (/** @type {string} */ id, /** @type {number} */ afterMs) =>
    one.run("later", { name: "later", args: again(id), options: { afterMs, id } });
  await later("due", 0);
  assert.match(JSON.stringify(await eventually(() => other.outcome("due"))), /id_reused/);
  await later("early", 1e9);
  await assert.rejects(other.run("later", again("early"), { id: "early" }), /id_reused/);
});

test("bad input aborts or is refused, and says why", async () => {
  /** @type {[string, object, string, RegExp][]} */
  const cases = [
    ["later", { name: "absent", options: { afterMs: 1 } }, "exception", /no workflow/],
    ["later", { name: "put", options: {} }, "exception", /afterMs or atMs/],
    ["later", { name: "put", options: { atMs: 1, afterMs: 1 } }, "exception", /afterMs or atMs/],
    ["later", { name: "put", options: { atMs: Date.now() * 1000 } }, "exception", /ten years/],
    ["later", { name: "put", options: { atMs: 1e300 } }, "exception", /ten years/],
    ["later", { name: "put", options: { atMs: 1, id: "a b" } }, "exception", /visible ASCII/],
    ["announce", { topic: "a/b", values: [1] }, "exception", /topic's name/],
    ["announce", { topic: "leaseflow.dead-letters", values: [1] }, "exception", /topic's name/],
    ["announce", { topic: 7, values: [1] }, "exception", /topic's name/],
    ["announce", { topic: "bad", values: [1, "x".repeat(1 << 16)] }, "limit_exceeded", /./],
    ["announce", { topic: "bad", values: Array(257).fill(1) }, "limit_exceeded", /256/],
  ];
  for (const [name, args, code, message] of cases) {
    await assert.rejects(one.run(name, args), { code, message });
  }
  assert.deepEqual(await one.receive("bad"), []);
  await assert.rejects(one.receive("#timers"), { code: "bad_request", message: /topic's name/ });
  await assert.rejects(one.receive("bad", { max: 0 }), { code: "bad_request", message: /max/ });
});

test("a backup keeps events with their ids, and timers; an export has none", patient, async (t) => {
  await one.run("announce", { topic: "saved", values: [1, 2] });
  const events = await take(one, "saved", 2, 1);
  const timer = { name: "increment", args: { keys: ["woken"] }, options: { afterMs: 2000 } };
  await one.run("later", timer);
  const file = join(cluster.dir, "backup");
  await cluster.operate("backup", file);
  assert.doesNotMatch(await cluster.operate("export"), /saved/);

  const fresh = await startCluster();
  t.after(fresh.stop);
  await fresh.operate("restore", file);
  const client = new Client({ urls: fresh.urls, timeoutMs: PATIENCE_MS });
  assert.deepEqual(
    await take(client, "saved", 2),
    events.map((event) => ({ ...event, attempt: 2 })),
  );
  assert.equal(await eventually(() => client.get("woken")), 1);
});

test("a timer later than the id window runs once, unless it was cancelled", patient, async (t) => {
  const old = await startCluster();
  t.after(old.stop);
  const before = new Client({ urls: old.urls, timeoutMs: PATIENCE_MS });
  const atMs = Date.now() + 4000;
  const later = (/** @type {string} */ key, /** @type {string | undefined} */ id) =>
    before.run("later", { name: "increment", args: { keys: [key] }, options: { atMs, id } });
  const cancelled = await later("never", undefined);
  for (const id of [cancelled, await later("never", "named")]) {
    await before.cancel(id);
  }
  const [madeUp] = await Promise.all([later("late", undefined), later("late", "kept")]);
  await old.operate("id-window", "1s", "--yes");
  const file = join(old.dir, "backup");
  await old.operate("backup", file);
  const fresh = await startCluster();
  t.after(fresh.stop);
  await sleep(atMs + 2000 - Date.now());
  await fresh.operate("restore", file);

  const client = new Client({ urls: fresh.urls, timeoutMs: PATIENCE_MS });
  await eventually(async () => (await client.get("late")) >= 2);
  // They have left the queue once the ids that were made up are forgotten. Chosen ones are kept.
  await eventually(
    async () => !(await client.outcome(madeUp)) && !(await client.outcome(cancelled)),
  );
  assert.ok((await client.outcome("kept")) && (await client.outcome("named")));
  assert.deepEqual([await client.get("late"), await client.get("never")], [2, undefined]);
});

test("the backlog is counted, and falls to nothing", patient, async () => {
  /** @type {() => Promise<any>} */
  const overview = async () => (await fetch(`${cluster.urls[1]}/v1/overview`)).json();
  const backlog = async () => (await overview()).backlog;
  const values = Array(200).fill(1);
  await Promise.all([one, other].map((it) => it.run("announce", { topic: "counted", values })));
  await eventually(async () => (await backlog())?.topics.counted === 400);
  const ids = (await take(one, "counted", 400)).map(({ id }) => id);
  await other.ack("counted", ids);
  await eventually(async () => (await backlog())?.topics.counted === 0);
});

test("the example's mailer hears of a top-up, and its hold expires", patient, async (t) => {
  await cluster.operate("deploy", join(CLONE, "examples/holds/index.ts"), "--allow-removing");
  const env = { ...process.env, LEASEFLOW_URL: cluster.urls[2] };
  const mailer = spawn(process.execPath, [join(CLONE, "examples/holds/mailer.js")], { env });
  t.after(() => mailer.kill());
  await one.run("topUp", { rider: "ann", cents: 900 });
  assert.match(String(await once(mailer.stdout, "data")), /ann, we have added 900 cents/);
  await one.run("hold", { rider: "ann", cents: 300, forMs: 100 });
  await eventually(async () => (await one.get("wallet:ann")) === 900);
});

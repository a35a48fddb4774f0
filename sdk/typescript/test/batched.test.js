// The batched protocol and learned routes, against a real cluster. The relays of
// client.test.js pass only plain HTTP, so the fall-back is tested there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import net from "node:net";
import test, { after } from "node:test";
import { Client, RefusedError, UnknownError } from "leaseflow/client";
import { CLONE, PATIENCE_MS, startCluster } from "./cluster.js";

const cluster = await startCluster();
after(cluster.stop);
const patient = { timeout: 2 * PATIENCE_MS };

/** @param {string[]} urls @returns {Client<typeof import("./workflows.ts")>} */
const connect = (urls, options = {}) => new Client({ urls, timeoutMs: PATIENCE_MS, ...options });
/** @template T @param {number} count @param {(index: number) => Promise<T>} call */
const atOnce = (count, call) => Promise.all(Array.from({ length: count }, (_, i) => call(i)));

/**
 * Passes bytes to a worker and back. `meddle` forwards what the worker sends after an upgrade.
 * @param {import("node:test").TestContext} t @param {string} url
 * @param {(bytes: Buffer, client: net.Socket) => unknown} meddle
 */
async function tunnel(t, url, meddle = (bytes, client) => client.write(bytes)) {
  const seen = { url: "", connections: 0, upgrades: 0, sent: "" };
  const server = net.createServer({ noDelay: true }, async (client) => {
    const worker = net.connect(Number(new URL(url).port), "127.0.0.1");
    t.after(() => void client.destroy());
    client.on("error", () => {}).on("close", () => worker.destroy());
    client.on("data", (bytes) => (seen.sent += bytes.toString("latin1"))).pipe(worker);
    seen.connections += 1;
    let isUpgraded = false;
    try {
      for await (const bytes of worker) {
        if (isUpgraded) await meddle(bytes, client);
        else client.write(bytes);
        if (!bytes.includes("HTTP/1.1 101")) continue;
        [isUpgraded, seen.upgrades] = [true, seen.upgrades + 1];
      }
    } catch {}
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => void server.close());
  seen.url = `http://127.0.0.1:${/** @type {net.AddressInfo} */ (server.address()).port}`;
  return seen;
}

test("calls share one connection, and each gets its own answer", patient, async (t) => {
  const seen = await tunnel(t, cluster.urls[0]);
  const client = connect([seen.url]);
  while (seen.upgrades === 0) await client.get("absent");
  await atOnce(300, (value) => client.run("put", { key: `shared:${value}`, value }));
  const values = await atOnce(300, (index) => client.get(`shared:${index}`));
  assert.deepEqual(values, [...values.keys()]);
  assert.ok(seen.connections < 10, JSON.stringify(seen));
});

test("with batching off, nothing is upgraded", async (t) => {
  const seen = await tunnel(t, cluster.urls[0]);
  const client = connect([seen.url], { batching: false });
  assert.deepEqual(await client.run("increment", { keys: ["plain"] }, { id: "plain" }), [1]);
  const outcome = { status: "committed", result: [1] };
  assert.deepEqual(
    [await client.outcome("plain"), await client.cancel("plain")],
    [outcome, outcome],
  );
  assert.deepEqual([await client.get("plain"), seen.upgrades], [1, 0]);
});

test("a traceparent reaches the failures, by either protocol", patient, async () => {
  for (const batching of [false, true]) {
    const traceparent = `00-${"a".repeat(31)}${+batching}-${"b".repeat(16)}-01`;
    const client = connect(cluster.urls, { batching });
    await assert.rejects(client.run("misbehave", "throw", { traceparent }), { code: "exception" });
    while (!(await cluster.operate("failures")).includes(traceparent));
    assert.deepEqual(await client.run("increment", { keys: [] }, { traceparent: "\n" }), []);
  }
});

test("a listing has values, a direction and a limit", async () => {
  const [client, listed] = [connect(cluster.urls), /** @type {unknown[]} */ ([])];
  await client.run("increment", { keys: ["", "list:a", "list:b", "list:c"] });
  for await (const entry of client.entries("list:", { reverse: true, limit: 2 }))
    listed.push(...entry);
  for await (const key of client.keys("", { start: "", reverse: true })) listed.push(key);
  assert.deepEqual(listed, ["list:c", 1, "list:b", 1, ""]);
});

test("a return may arrive a byte at a time", async (t) => {
  const seen = await tunnel(t, cluster.urls[0], async (bytes, client) => {
    for (const byte of bytes)
      await new Promise((next) => client.write(Buffer.of(byte), () => setImmediate(next)));
  });
  const [client, value] = [connect([seen.url]), "é😀".repeat(50)];
  await client.run("put", { key: "trickle", value });
  assert.deepEqual(await atOnce(3, () => client.get("trickle")), [value, value, value]);
});

test("a call that no frame can carry fails alone", async (t) => {
  const seen = await tunnel(t, cluster.urls[0]);
  const client = connect([seen.url]);
  await client.run("put", { key: "\ufffd", value: "another key's" });
  const huge = client.run("put", { key: "huge", value: "x".repeat(3 << 20) });
  await assert.rejects(huge, { name: "RefusedError", code: "too_large" });
  await assert.rejects(client.get("x".repeat(70_000)), { name: "RefusedError", code: "too_large" });
  await assert.rejects(client.run("increment", { keys: [] }, { firstSentMs: -1 }), RefusedError);
  await assert.rejects(client.get("\ud800"), URIError);
  assert.deepEqual([await client.get("huge"), seen.upgrades], [undefined, 1]);
});

/** @type {Record<string, (client: net.Socket) => unknown>} */
const losses = {
  closed: (client) => client.destroy(),
  garbled: (client) => client.write(Buffer.of(2, 0, 0, 0, 0, 99)),
  silent: () => {},
};
for (const [how, lose] of Object.entries(losses)) {
  test(`a run whose connection is ${how} is sent again, and counts once`, async (t) => {
    /** @type {net.Socket | undefined} */
    let first;
    const seen = await tunnel(t, cluster.urls[0], (bytes, client) =>
      client === (first ??= client) ? lose(client) : client.write(bytes),
    );
    assert.deepEqual(await connect([seen.url]).run("increment", { keys: [how] }), [1]);
    assert.ok(seen.upgrades > 1);
  });
}

test("only the first sending of an id that was made up is marked as new", async (t) => {
  const seen = await tunnel(t, cluster.urls[0], (bytes, client) =>
    seen.upgrades === 1 ? client.destroy() : client.write(bytes),
  );
  const client = connect([seen.url]);
  await client.run("increment", { keys: ["marked"] });
  await client.run("increment", { keys: ["marked"] }, { id: "own", firstSentMs: Date.now() });
  // An id's name, its time in six bytes, and any mark.
  const ids = seen.sent.matchAll(/"marked"]}\x01(?:\$.{36}|\x03own)\x01.{6}(\x01?)/gs);
  assert.match([...ids].map(([, mark]) => mark.length).join(""), /^100+$/);
});

test("a refusal that follows a lost return is unknown", async (t) => {
  // Call 0 is refused as `unknown_workflow`, with no message and no advice.
  const refusal = Buffer.of(5, 0, 0, 0, 0, 4, 2, 0, 0);
  const seen = await tunnel(t, cluster.urls[0], (_, client) =>
    seen.upgrades === 1 ? client.destroy() : client.write(refusal),
  );
  const run = connect([seen.url]).run("increment", { keys: ["doubt"] }, { id: "doubt" });
  await assert.rejects(run, UnknownError);
  await assert.rejects(run, { code: "unknown_workflow", id: "doubt" });
});

test("advice about a URL that was not given is ignored", patient, async (t) => {
  const stranger = await tunnel(t, cluster.urls[1]);
  const texts = ["increment", "keys", "lure", stranger.url];
  const advice = texts.flatMap((text) => [text.length, ...Buffer.from(text)]);
  const seen = await tunnel(t, cluster.urls[0], (bytes, client) => {
    // It commits with the result 7, and says that such runs belong at the stranger's.
    const frame = [bytes[4], 0, 0, 1, ...Buffer.from("7"), 0, 1, ...advice, 9];
    client.write(Buffer.of(frame.length, 0, 0, 0, ...frame));
  });
  const client = connect([seen.url]);
  for (let advised = 0; advised < 20;) {
    if (Object.is(await client.run("increment", { keys: ["lure"] }), 7)) advised += 1;
  }
  assert.equal(stranger.connections, 0);
});

test("the package loads as CommonJS, and an idle client lets Node exit", () => {
  // Jest's `require` cannot load an ES module, though that of a recent Node can.
  const flags = ["--no-experimental-require-module"];
  const script = `require("leaseflow/testing");
    new (require("leaseflow/client").Client)().get("absent").then(console.log)`;
  const known = flags.filter((flag) => process.allowedNodeEnvironmentFlags.has(flag));
  const printed = execFileSync(process.execPath, [...known, "--eval", script], {
    cwd: CLONE,
    env: { LEASEFLOW_URL: cluster.urls[0] },
    timeout: PATIENCE_MS / 2,
  });
  assert.equal(printed.toString(), "undefined\n");
});

test("runs learn where their hot key is, and leave it when it dies", patient, async () => {
  const forwards = async () => {
    const pages = await atOnce(3, async (i) => (await fetch(`${cluster.urls[i]}/metrics`)).text());
    const counts = pages.map((page) =>
      Number(/^leaseflow_forwards_total\S* (\d+)/m.exec(page)?.[1]),
    );
    return counts.reduce((sum, count) => sum + count);
  };
  let rounds = 0;
  /** Runs on three keys, each through its own client. Gives how many were forwarded. @param {ReturnType<typeof connect>[]} clients */
  const round = async (clients) => {
    const before = await forwards();
    await atOnce(3, async (i) => {
      for (let run = 0; run < 20; run++) await clients[i].run("increment", { keys: [`hot:${i}`] });
    });
    rounds += 1;
    return (await forwards()) - before;
  };
  // Each worker becomes the home of one key, so no one worker is right for all.
  const pinned = cluster.urls.map((url) => connect([url]));
  do for (let warming = 0; warming < 5; warming++) await round(pinned);
  while ((await round(Array(3).fill(pinned[0]))) < 30);

  const client = connect(cluster.urls);
  const [learning, learned] = [
    await round([client, client, client]),
    await round([client, client, client]),
  ];
  assert.ok(learning > 0 && learned < 10, `${learning} were forwarded, and then ${learned}`);

  process.kill(cluster.workers[1].pid, "SIGKILL");
  const counts = await atOnce(3, (i) => client.run("increment", { keys: [`hot:${i}`] }));
  assert.deepEqual(counts.flat(), Array(3).fill(20 * rounds + 1));
});

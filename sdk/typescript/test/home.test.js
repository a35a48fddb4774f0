// What a client reports when its way to the cluster misleads it.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import http from "node:http";
import test, { after } from "node:test";
import { Client, RefusedError, UnknownError } from "leaseflow/client";
import { Sighting } from "../src/home.js";
import { PATIENCE_MS, WORKFLOWS, eventually, startDev } from "./cluster.js";

const clusters = await Promise.all([startDev(WORKFLOWS), startDev(WORKFLOWS)]);
after(() => Promise.all(clusters.map((it) => it.stop())));
const [one, other] = clusters.map((it) => it.url);

/** @typedef {(request: http.IncomingMessage) => unknown} Hook */

/**
 * A proxy that passes no upgrade. `before` may hold or change a request, and `loses` drops its answer.
 * @param {import("node:test").TestContext} t @param {string} to
 */
async function proxy(t, to, address = "127.0.0.1", port = 0) {
  const way = {
    to,
    port,
    url: "",
    /** @type {Hook} */
    before: () => undefined,
    /** @type {Hook} */
    loses: () => false,
    /** @type {Record<string, string>} */
    added: {},
  };
  const server = http.createServer(async (request, response) => {
    await way.before(request);
    const { upgrade, connection, ...headers } = request.headers;
    const options = { method: request.method, path: request.url, headers };
    const onward = http.request(way.to, { ...options, headers: { ...headers, host: "localhost" } });
    onward.on("response", (answer) => {
      if (way.loses(request)) return void (answer.resume(), response.destroy());
      answer.pipe(
        response.writeHead(answer.statusCode ?? 502, { ...answer.headers, ...way.added }),
      );
    });
    request.pipe(onward.on("error", () => response.destroy()));
  });
  await once(server.listen(port, address), "listening");
  t.after(() => server.close().closeAllConnections());
  way.port = /** @type {import("node:net").AddressInfo} */ (server.address()).port;
  way.url = `http://${address}:${way.port}`;
  return way;
}

/** @type {Hook} */
const isRun = (request) => request.method === "POST";
/** @param {Client} client @param {string} key */
const pay = (client, key, timeoutMs = PATIENCE_MS) =>
  client.run("increment", { keys: [key] }, { timeoutMs });
/** At each cluster. @param {string} key */
const paid = (key) =>
  Promise.all(
    [one, other].map(
      async (urls) => (await new Client({ urls, timeoutMs: PATIENCE_MS }).get(key)) ?? 0,
    ),
  );

test("a lost answer is unknown, though the first call ended before its greeting", async (t) => {
  const way = await proxy(t, one);
  let release = () => {};
  const held = new Promise((resolve) => (release = () => resolve(undefined)));
  way.before = () => held;
  const client = new Client({ urls: way.url });
  await assert.rejects(pay(client, "late", 50), RefusedError);
  release();
  await pay(new Client({ urls: way.url }), "meanwhile");
  await pay(client, "warm");
  way.loses = isRun;
  await assert.rejects(pay(client, "late", 1000), (error) => {
    return error instanceof UnknownError && error.code !== "bad_address" && Boolean(error.id);
  });
});

test("a name that lists two clusters is paid at one, until that has been replaced", async (t) => {
  const own = await proxy(t, one, "127.0.0.2");
  await proxy(t, other, "127.0.0.3", own.port);
  let addresses = ["127.0.0.2"];
  t.mock.method(dns.promises, "lookup", async () => addresses.map((address) => ({ address })));
  const client = new Client({ urls: `http://workers.test:${own.port}` });
  await pay(client, "first");
  addresses = ["127.0.0.2", "127.0.0.3"];
  own.loses = isRun;
  for (const key of ["lost", "next"]) {
    await assert.rejects(pay(client, key, 2500), UnknownError);
    assert.equal((await paid(key))[1], 0);
  }
  own.added = { "leaseflow-closed": "true" };
  let tries = 0;
  const key = await eventually(() => {
    const key = `later:${++tries}`;
    return pay(client, key, 1000).then(
      () => key,
      () => "",
    );
  });
  assert.deepEqual(await paid(key), [0, 1]);
});

test("only a call that is not in doubt follows an address to another cluster", async (t) => {
  const way = await proxy(t, one);
  const client = new Client({ urls: way.url });
  await pay(client, "before");
  way.loses = (request) => isRun(request) && way.to === one && (way.to = other);
  await assert.rejects(pay(client, "moved", 3000), UnknownError);
  assert.deepEqual(await paid("moved"), [1, 0]);
  await pay(client, "after");
  assert.deepEqual(await paid("after"), [0, 1]);
});

test("a balancer between two clusters is paid at one", async (t) => {
  const way = await proxy(t, one);
  const client = new Client({ urls: way.url, batching: false });
  await pay(client, "balanced");
  // So that no stall of this machine passes for the first cluster's end.
  const nowMs = performance.now();
  t.mock.method(performance, "now", () => nowMs);
  let requests = 0;
  way.before = (request) => {
    delete request.headers["leaseflow-cluster"];
    way.to = ++requests % 3 === 0 ? other : one;
  };
  for (let count = 0; count < 9; count++) await pay(client, "balanced");
  assert.deepEqual(await paid("balanced"), [10, 0]);
});

test("nothing is sent through a proxy that removes both copies of a name", async (t) => {
  const way = await proxy(t, one);
  way.before = (request) => {
    delete request.headers["leaseflow-target"];
    request.headers.accept = "*/*";
    request.url = request.url?.replace("ann", "bo");
  };
  const client = new Client({ urls: way.url, timeoutMs: PATIENCE_MS });
  await assert.rejects(client.cancel("ann"), { code: "bad_address", message: /removes both/ });
  assert.equal(await new Client({ urls: one, timeoutMs: PATIENCE_MS }).outcome("bo"), undefined);
});

test("a client that has rested keeps its addresses if its name cannot be looked up", async (t) => {
  const { port } = await proxy(t, one);
  const lookup = t.mock.method(dns.promises, "lookup", async () => [{ address: "127.0.0.1" }]);
  const client = new Client({ urls: `http://workers.test:${port}` });
  await pay(client, "rested");
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + 120_000);
  lookup.mock.mockImplementation(() => Promise.reject(new Error("the name server is out")));
  assert.deepEqual(await pay(client, "rested"), [2]);
});

test("a closed cluster is passed over, and costs one call when it is replaced", async (t) => {
  const [primary, standby] = [await proxy(t, one), await proxy(t, other)];
  const closed = { "leaseflow-closed": "true" };
  [standby.added, standby.loses] = [closed, isRun];
  const random = t.mock.method(Math, "random", () => 0);
  const client = new Client({ urls: [standby.url, primary.url] });
  random.mock.restore();
  await pay(client, "promoted", 10_000);
  assert.deepEqual(await paid("promoted"), [1, 0]);
  [primary.added, primary.loses, standby.added, standby.loses] = [closed, isRun, {}, () => false];
  await assert.rejects(pay(client, "in-doubt", 2000), UnknownError);
  let runs = 0;
  primary.before = (request) => (runs += Number(isRun(request)));
  await pay(client, "promoted", 10_000);
  assert.deepEqual([await paid("promoted"), runs], [[1, 1], 0]);
});

test("silence counts only up to the last greeting that was missed", (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const sighting = new Sighting();
  sighting.hear("a", false);
  sighting.miss();
  nowMs += 31_000;
  assert.ok(sighting.mayServe("a"));
  sighting.miss();
  assert.ok(!sighting.mayServe("a"));
});

test("a client that has rested waits for its own cluster", async (t) => {
  const own = await proxy(t, one, "127.0.0.2");
  await proxy(t, other, "127.0.0.3", own.port);
  let addresses = ["127.0.0.2"];
  t.mock.method(dns.promises, "lookup", async () => addresses.map((address) => ({ address })));
  const client = new Client({ urls: `http://workers.test:${own.port}` });
  await pay(client, "woken");
  addresses = ["127.0.0.2", "127.0.0.3"];
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + 120_000);
  own.loses = () => true;
  await assert.rejects(pay(client, "woken", 1000), RefusedError);
  own.loses = () => false;
  await pay(client, "woken");
  assert.deepEqual(await paid("woken"), [2, 0]);
});

test("an address that changes its cluster is asked again, however long the client rests", (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const sighting = new Sighting();
  sighting.hear("a", false);
  sighting.hear("b", false);
  nowMs += 5000;
  for (let count = 0; count < 8; count++) {
    assert.ok(sighting.mayServe("a"));
    sighting.hear("b", false);
    sighting.renew();
  }
  assert.ok(!sighting.mayServe("a"));
});

test("a call in doubt is not sent in plain HTTP to a worker that would not check it", async (t) => {
  let [runs, upgrades] = [0, 0];
  const server = http.createServer((request, response) => {
    runs += Number(isRun(request));
    response.writeHead(404).end('{"status":"refused","code":"not_found","message":"no"}');
  });
  server.on("upgrade", ({ headers }, socket) => {
    if (++upgrades > 1) return void socket.destroy();
    const said = `Connection: upgrade\r\nUpgrade: ${headers.upgrade}\r\nLeaseflow-Cluster: a`;
    socket.once("data", () => socket.destroy()).write(`HTTP/1.1 101 OK\r\n${said}\r\n\r\n`);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const client = new Client({ urls: `http://127.0.0.1:${port}` });
  await assert.rejects(pay(client, "older", 2000), UnknownError);
  assert.equal(runs, 0);
});

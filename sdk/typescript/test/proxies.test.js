// The client against what is not a sound worker. No cluster is needed.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, UnknownError } from "leaseflow/client";
import { PATIENCE_MS } from "./cluster.js";

const patient = { timeout: PATIENCE_MS };

/**
 * Passes for a worker, and leaves each POST, and each read of `wallet` or `paid`, to `answer`.
 * @param {import("node:test").TestContext} t @param {http.RequestListener} answer
 */
async function impostor(t, answer) {
  const server = http.createServer((request, response) => {
    const isRead = /\/(wallet|paid)$/.test(request.url ?? "");
    if (request.method === "POST" || isRead) return answer(request, response);
    response.writeHead(404).end('{"status": "refused", "code": "not_found", "message": ""}');
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

test("a proxy that switches protocols unasked does not hold a call", patient, async (t) => {
  const urls = await impostor(t, ({ socket }) => {
    socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: h2c\r\n\r\n");
  });
  const client = new Client({ urls, timeoutMs: PATIENCE_MS });
  await client.get("greeting").catch(() => {});
  await assert.rejects(client.run("pay", {}, { timeoutMs: 300 }), UnknownError);
});

for (const [status, page] of Object.entries({
  200: { value: "ok" },
  404: { code: "not_found" },
  502: { status: "aborted", code: "upstream", message: "" },
  503: { status: "refused" },
})) {
  test(`a ${status} that only looks like another call's answer settles nothing`, async (t) => {
    let posts = 0;
    const urls = await impostor(t, (_, response) => {
      if (++posts % 2) return response.writeHead(Number(status)).end(JSON.stringify(page));
      response.end('{"status": "committed", "result": 1}');
    });
    const client = new Client({ urls, timeoutMs: PATIENCE_MS });
    assert.equal(await client.run("pay", {}), 1);
    assert.deepEqual(await client.cancel("paid"), { status: "committed", result: 1 });
  });
}

test("another API's 404 does not pass for an absent key or outcome", async (t) => {
  let reads = 0;
  const urls = await impostor(t, (_, response) => {
    if (++reads % 2 === 0) return response.end('{"status": "committed", "result": 1, "value": 1}');
    response.writeHead(404).end('{"code": "not_found", "message": "endpoint not found"}');
  });
  const client = new Client({ urls, timeoutMs: PATIENCE_MS, batching: false });
  assert.equal(await client.get("wallet"), 1);
  assert.equal((await client.outcome("paid"))?.status, "committed");
});

test("events that are still arriving are waited for, but only until the deadline", async (t) => {
  let slowness = 1.5;
  const urls = await impostor(t, async ({ headers }, response) => {
    const end = performance.now() + slowness * Number(headers["leaseflow-timeout-ms"]);
    for (; performance.now() < end && !response.destroyed; await sleep(20)) response.write(" ");
    response.end('{"events":[{"id":"a","value":1}]}');
  });
  const client = new Client({ urls, timeoutMs: PATIENCE_MS });
  assert.deepEqual(await client.receive("news"), [{ id: "a", value: 1 }]);
  slowness = Infinity;
  await assert.rejects(client.receive("news", { timeoutMs: 1500 }), { code: "timeout" });
});

// The client's own timeout is longer than the test's, so only the signal can end these.
for (const stuck of ["receive", "ack"]) {
  test(`a signal ends a loop whose ${stuck} is never answered`, patient, async (t) => {
    const stop = new AbortController();
    /** @type {Promise<unknown>[]} */
    const hangUps = [];
    const urls = await impostor(t, (request, response) => {
      if (!request.url?.endsWith(stuck)) return response.end('{"events":[{"id":"a","value":1}]}');
      hangUps.push(once(response, "close"));
      stop.abort();
    });
    const client = new Client({ urls, timeoutMs: 2 * PATIENCE_MS });
    await client.get("greeting").catch(() => {});
    for await (const event of client.events("news", { signal: stop.signal })) assert.ok(event);
    await Promise.all(hangUps);
  });
}

// The client behind a proxy that rewrites paths.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { posix } from "node:path";
import test, { after } from "node:test";
import { Client } from "leaseflow/client";
import { PATIENCE_MS, startCluster } from "./cluster.js";

const NAMES = ["a/b", "a//b", "c/../a/b", "a%2Fb", "a/b/", "a/b;c", "A/B", "a+b", "..", "a", "A"];

const cluster = await startCluster();
after(cluster.stop);

/** @param {import("node:test").TestContext} t @param {(path: string, query: string) => string} rewrite */
async function behind(t, rewrite, droppedHeader = "") {
  const server = http.createServer((request, response) => {
    const { pathname, search } =
      request.url?.match(/^(?<pathname>[^?]*)(?<search>.*)/)?.groups ?? {};
    const { upgrade, connection, ...headers } = request.headers;
    delete headers[droppedHeader];
    const options = { method: request.method, path: rewrite(pathname, search), headers };
    const onward = http.request(cluster.urls[0], options, (answer) => {
      answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers));
    });
    request.pipe(onward);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return new Client({ urls: `http://127.0.0.1:${port}`, timeoutMs: PATIENCE_MS });
}

test("no name becomes another behind a proxy that tidies paths", async (t) => {
  const client = await behind(t, (path, query) => {
    const tidied = posix.normalize(
      decodeURIComponent(path)
        .replace(/;[^/]*/g, "")
        .trim(),
    );
    return encodeURI(tidied.toLowerCase()) + query;
  });
  for (const key of [...NAMES, "a "]) {
    await client.run("put", { key, value: key }, { id: key.replace(" ", "_") });
  }
  for (const key of [...NAMES, "a "]) assert.equal(await client.get(key), key);
  assert.equal(await client.outcome("a///b"), undefined);
  assert.equal((await client.cancel("a///b")).status, "aborted");
  for (const id of NAMES) assert.equal((await client.cancel(id)).status, "committed");
  await assert.rejects(client.run("x/../put", {}), { code: "unknown_workflow" });
  await client.run("announce", { topic: "news", values: [1] });
  await client.run("announce", { topic: "News", values: [2] });
  for await (const { value } of client.events("News")) return assert.equal(value, 2);
});

test("a call that a proxy has changed is refused", async (t) => {
  const client = await behind(t, (path) => path.replace(/ann$/, "ann/"));
  const refusal = { code: "bad_request", message: /a proxy has changed/ };
  await assert.rejects(client.get("ann"), refusal);
  await assert.rejects(client.keys("ann").next(), refusal);
});

test("half of a surrogate pair does not pass for U+FFFD", async () => {
  const client = new Client({ urls: cluster.urls, timeoutMs: PATIENCE_MS });
  await assert.rejects(client.keys("\ud83d").next(), URIError);
});

test("a changed name is refused behind a proxy that drops Leaseflow-Target too", async (t) => {
  const client = await behind(
    t,
    (path, query) => (path + query).replaceAll("ann", "bo"),
    "leaseflow-target",
  );
  const refusal = { code: "bad_request", message: /a proxy has changed/ };
  await assert.rejects(client.get("ann"), refusal);
  await assert.rejects(client.cancel("ann"), refusal);
  await assert.rejects(client.ack("ann", []), refusal);
  assert.equal(await client.outcome("bo"), undefined);
});

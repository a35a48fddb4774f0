// A scripted worker, which can break off anywhere. docs/tests/archive.test.js reads a real one.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import test from "node:test";
import { Client } from "leaseflow/client";

const commit = (/** @type {string} */ cursor) =>
  `{"cursor":"${cursor}","changes":[{"key":"é","add":12345678901234567890}]}\n`;
const cut = (/** @type {string} */ cursor) =>
  `{"cursor":"${cursor}","resolved":"2027-01-08T10:29:53.200Z"}\n`;
/** What follows each cursor, and whether it then breaks off. @type {Record<string, [string, boolean]>} */
const SCRIPT = {
  first: [`${commit("a")}\n${cut("b")}`, true],
  b: [commit("c") + commit("d").slice(0, 30), false],
  c: [commit("d"), false],
  d: [cut("e"), false],
  e: [`${commit("f")}{"cursor":"g","gap":{"reason":"it was stopped"}}\n${cut("h")}`, false],
  marked: [cut("marked again"), false],
  "marked again": [`${cut("z")}{"end":true}\n`, false],
  stuck: ["\n", true],
};

/** @param {import("node:test").TestContext} t */
async function scripted(t) {
  const server = createServer((request, response) => {
    const after = new URL(`${request.url}`, "http://worker").searchParams.get("after");
    const [text, breaksOff] = SCRIPT[`${after}`] ?? [];
    if (!text) {
      return response.writeHead(410).end('{"status":"refused","code":"cursor_expired"}');
    }
    const isMarked = after?.startsWith("marked") && request.headers.accept?.includes("end=marked");
    response.writeHead(200, {
      "content-type": `application/jsonl${isMarked ? "; end=marked" : ""}`,
    });
    response.write(text, () => (breaksOff ? response.socket?.end() : response.end()));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return new Client({ urls: `http://127.0.0.1:${/** @type {any} */ (server.address()).port}` });
}

test("a feed that breaks off, or ends between cuts, gives each line once", async (t) => {
  const lines = [];
  for await (const line of (await scripted(t)).changes({ after: "first" })) lines.push(line);
  assert.equal(lines.map((line) => line.cursor).join(""), "abcde");
  assert.deepEqual(lines[0], { cursor: "a", changes: [{ key: "é", add: 12345678901234567890n }] });
});

test("a gap, an expired cursor and a feed that never gets on are errors", async (t) => {
  const client = await scripted(t);
  const following = client.changes({ after: "d", follow: true });
  for (const cursor of "ef") assert.equal((await following.next()).value?.cursor, cursor);
  await assert.rejects(following.next(), { name: "GapError", cursor: "g", message: /was stopped/ });
  const expired = client.changes({ after: "old", follow: true });
  await assert.rejects(expired.next(), { code: "cursor_expired" });
  const stuck = client.changes({ after: "stuck", timeoutMs: 100 });
  await assert.rejects(stuck.next(), { name: "UnknownError" });
  const ended = client.changes({ after: "stuck", follow: true, signal: AbortSignal.timeout(50) });
  assert.ok((await ended.next()).done);
});

test("a feed whose end is marked goes on until that mark", async (t) => {
  const cursors = [];
  for await (const line of (await scripted(t)).changes({ after: "marked" }))
    cursors.push(line.cursor);
  assert.deepEqual(cursors, ["marked again", "z"]);
});

// Calls that have to wait: with no timeout, or for a JWT that is replaced meanwhile.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import test from "node:test";
import { Client } from "leaseflow/client";
import { TokenFile } from "../src/token-file.js";

test("a history with no timeout gives its worker a time that a timer can hold", async (t) => {
  const server = createServer(({ url, headers }, response) => {
    const lines = [{ toldMs: Number(headers["leaseflow-timeout-ms"]) }];
    if (url?.includes("history")) response.end(JSON.stringify({ lines, next: null }));
    else response.writeHead(404).end('{"status":"refused","code":"not_found","message":""}');
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const urls = `http://127.0.0.1:${/** @type {any} */ (server.address()).port}`;
  for (const timeoutMs of [2 ** 32, Infinity]) {
    /** @type {any} */
    const { value } = await new Client({ urls, timeoutMs }).history("a").next();
    assert.ok(value.toldMs < 2 ** 31);
  }
});

test("a refused exchange is final only if the file still has that JWT", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "leaseflow-"));
  t.after(() => rmSync(dir, { recursive: true }));
  const path = join(dir, "token");
  for (const [latest, code] of [
    ["new.jwt", "unavailable"],
    ["old.jwt", "forbidden"],
  ]) {
    writeFileSync(path, "old.jwt");
    const file = new TokenFile(path);
    await file.renew(async () => {
      writeFileSync(path, latest);
      return { body: { status: "refused", code: "forbidden", message: "" } };
    }, false);
    assert.equal(file.failure?.code, code);
  }
});

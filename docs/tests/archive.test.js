// Checks what ../operations/archive.md and ../reference/changes.md promise of stops, gaps and order.

import assert from "node:assert/strict";
import { readdir, rename } from "node:fs/promises";
import { basename, join } from "node:path";
import test, { after } from "node:test";
import { Client } from "leaseflow/client";
import { PATIENCE_MS, startCluster } from "../../sdk/typescript/test/cluster.js";
import { call, parseLines, patient } from "./calls.js";

const { urls, dir, operate, stop } = await startCluster();
after(stop);
const archive = `file://${join(dir, "archive")}`;
const check = (/** @type {string[]} */ ...flags) =>
  operate("restore", archive, "--check", ...flags);

test("an archive can be restored as soon as its start has returned", patient, async () => {
  await call(urls[1], "POST /v1/workflows/put", { key: "first", value: 1 });
  await operate("archive", "start", archive);
  await assert.doesNotReject(check());
});

test(
  "writers of one key are in the feed in real-time order, wherever they ran",
  patient,
  async () => {
    const values = [...Array(30).keys()];
    for (const value of values)
      await call(urls[value % 3], "POST /v1/workflows/put", { key: "turn", value });
    const lines = parseLines(await operate("changes", "--prefix", "turn"));
    assert.deepEqual(
      lines.flatMap((line) => line.changes ?? []).map(({ value }) => value),
      values,
    );
  },
);

test("a client reads a history in pages, and the feed between two times", patient, async () => {
  const client = new Client({ urls, timeoutMs: PATIENCE_MS });
  const increment = () => client.run("increment", { keys: ["paged"] });
  await Promise.all(Array.from({ length: 1001 }, increment));
  const lines = [];
  for await (const line of client.history("paged")) lines.push(line);
  const values = lines.map(({ changes: [{ before, after }] }) => [before?.value, after?.value]);
  assert.deepEqual(
    values,
    Array.from({ length: 1001 }, (_, count) => [count || undefined, count + 1]),
  );
  const { at } = lines[1000];
  const times = { sinceMs: Date.parse(`${at}`), untilMs: Date.parse(`${at}`) };
  const cursors = lines.filter((line) => line.at === at).map((line) => line.cursor);
  for (const read of [
    client.history("paged", times),
    client.changes({ ...times, prefix: "paged" }),
  ]) {
    const found = [];
    for await (const line of read) if ("changes" in line) found.push(line.cursor);
    assert.deepEqual(found, cursors);
  }
});

test(
  "a stop keeps the last commit, and no time in the gap after it is restored",
  patient,
  async () => {
    await call(urls[1], "POST /v1/workflows/put", { key: "last", value: 1 });
    await operate("archive", "stop");
    await operate("archive", "start", archive);
    const { stdout, code } = await operate("changes", "--prefix", "last").catch((error) => error);
    const lines = parseLines(stdout);
    assert.deepEqual(
      [code, lines.flatMap((line) => line.changes ?? [])],
      [1, [{ key: "last", value: 1 }]],
    );
    const { from } = lines.at(-1).gap;
    await assert.doesNotReject(check("--to", from));
    const justWithin = new Date(Date.parse(from) + 1).toISOString();
    await assert.rejects(check("--to", justWithin), { code: 1, stderr: /gap/ });
  },
);

/** A millisecond after the archive's last cut. */
async function justAfterTheEnd() {
  const { stderr } = await check("--to", "2999-01-01T00:00:00Z").catch((error) => error);
  return new Date(Date.parse(stderr.match(/pass --to (\S+)/)[1]) + 1).toISOString();
}

test("no time after a stop is restored, while the archive stays stopped", patient, async () => {
  await operate("archive", "stop");
  await assert.doesNotReject(check());
  await assert.rejects(check("--to", await justAfterTheEnd()), { stderr: /nothing after/ });
});

test("a restore goes on, though its time has come to lie in a gap", patient, async (t) => {
  const fresh = await startCluster({ isEmpty: true });
  t.after(fresh.stop);
  const restore = ["restore", archive, "--to", await justAfterTheEnd()];
  // Without the last timeline's end, the archive is as it was just before its stop.
  const names = await readdir(join(dir, "archive"), { recursive: true });
  const ends = names.filter((name) => basename(name) === "end").sort();
  const end = join(dir, "archive", ends[ends.length - 1]);
  await rename(end, join(dir, "end"));
  await fresh.operate(...restore, "--keep-closed");
  await rename(join(dir, "end"), end);
  await operate("archive", "start", archive);
  await fresh.operate(...restore);
  assert.equal((await call(fresh.urls[0], "GET /v1/keys/last")).value, 1);
});

// Checks what ../operations/archive.md and ../reference/changes.md promise of stops, gaps and order.

import assert from "node:assert/strict";
import { join } from "node:path";
import test, { after } from "node:test";
import { startCluster } from "../../sdk/typescript/test/cluster.js";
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

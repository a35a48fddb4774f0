// Checks what ../reference/commands.md and traces.md promise of rollbacks, `init` and traces.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test, { after } from "node:test";
import { promisify } from "node:util";
import {
  WORKFLOWS,
  eventually,
  leaseflow,
  startCluster,
  startDev,
} from "../../sdk/typescript/test/cluster.js";
import { SCRIPTED, call, commit, patient } from "./calls.js";

const dev = await startDev(SCRIPTED);
after(dev.stop);

test(
  "a rollback brings its limits back and changes no key, and eight keep their code",
  patient,
  async () => {
    const [file, write] = [join(dev.dir, "strict.js"), `tx.put("large", "x".repeat(100000))`];
    await writeFile(file, `export { script as roomy } from ${JSON.stringify(SCRIPTED)}`);
    await dev.operate("deploy", file, "--allow-removing");
    assert.equal((await call(dev.url, "POST /v1/workflows/roomy", write)).code, "limit_exceeded");
    await commit(dev.url, `tx.put("kept", 2)`, "roomy");

    assert.match(await dev.operate("rollback", "1"), /^deployment 3 /);
    assert.equal(await dev.operate("export"), '{"key":"kept","value":2}\n');
    await commit(dev.url, write, "roomy");

    for (let number = 4; number <= 10; number++) {
      await writeFile(
        file,
        `export * from ${JSON.stringify(WORKFLOWS)}; export const n = ${number}`,
      );
      await dev.operate("deploy", file, "--allow-removing");
    }
    const { deployments } = await call(dev.url, "GET /v1/deployments");
    const haveCode = deployments.map((/** @type {any} */ each) => each.has_code);
    assert.deepEqual(haveCode, [...Array(8).fill(true), false, false]);
  },
);

test("a failure prints nothing to standard output", async () => {
  await assert.rejects(dev.operate("get", "absent"), { code: 1, stdout: "", stderr: /no value/ });
  await assert.rejects(dev.operate("get"), { code: 2, stdout: "", stderr: /Usage/ });
});

test("a new project passes its tests with nothing installed", patient, async () => {
  const cwd = join(dev.dir, "project");
  await leaseflow("init", cwd);
  // With that variable, the inner runner would take itself for a part of this one.
  const env = { ...process.env, NODE_TEST_CONTEXT: undefined };
  const { stdout } = await promisify(execFile)(
    "npm",
    ["test", "--offline", "--no-update-notifier"],
    { cwd, env },
  );
  assert.match(stdout, /pass [1-9]/);
});

/** Runs a workflow 100 times, and gives the metrics. @param {string} url */
async function runAndScrape(url) {
  const run = () => call(url, "POST /v1/workflows/collect", { key: "traced", amount: 1 });
  await Promise.all(Array.from({ length: 100 }, run));
  return (await fetch(`${url}/metrics`)).text();
}

test(
  "the metrics and `status` show traced runs, and `--traces off` leaves none",
  patient,
  async (t) => {
    const cluster = await startCluster({ flags: ["--worker-flag=--traces=off"] });
    t.after(cluster.stop);
    const traced = /workflow="collect",way="traced"} [1-9]/;
    // Both get the same work, for as long as one takes to learn it and to say so.
    await eventually(async () => {
      await runAndScrape(cluster.urls[0]);
      return (
        traced.test(await runAndScrape(dev.url)) &&
        /[5-9]\d\.\d% +collect|100\.0% +collect/.test(await dev.operate("status"))
      );
    });
    assert.doesNotMatch(await runAndScrape(cluster.urls[0]), traced);
  },
);

// Checks what ../reference/workflows.md promises of `tx`, aborts and limits.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test, { after } from "node:test";
import { startDev } from "../../sdk/typescript/test/cluster.js";
import { SCRIPTED, call, commit } from "./calls.js";

const { url, dir, operate, stop } = await startDev(SCRIPTED);
after(stop);

/** The name of what a statement throws. @param {string} source */
const thrownBy = async (source, headers = {}) => {
  const caught = `try { ${source} } catch (error) { return error.name }`;
  return (await call(url, "POST /v1/workflows/script", caught, headers)).result;
};

test("an abort keeps 256 bytes of its code and 4 KiB of its message, in whole characters", async () => {
  for (const letter of ["x", "€", "😀"]) {
    const source = `abort("${letter}".repeat(300), "${letter}".repeat(5000))`;
    const { code, message } = await call(url, "POST /v1/workflows/script", source);
    const kept = [256, 4096].map((bytes) => letter.repeat(bytes / Buffer.byteLength(letter)));
    assert.deepEqual([code, message], kept);
  }
});

test("a step's writes stand though its exception is caught", async () => {
  assert.equal(await thrownBy(`tx.step("s", () => { tx.put("step", 1); null.x })`), "TypeError");
  assert.equal((await call(url, "GET /v1/keys/step")).value, 1);
});

test("the time stands still in a run", async () => {
  const source = `const began = tx.now;
    for (let turn = 0; turn < 500000; turn++);
    return [tx.now - began, Date.now() - began]`;
  assert.deepEqual(await commit(url, source, "roomy"), [0, 0]);
});

test("any workflow can read a value that only a raised limit lets one write", async () => {
  await commit(url, `tx.put("large", "x".repeat(262142))`, "roomy");
  assert.equal((await commit(url, `return tx.get("large")`, "roomy")).length, 262142);
  assert.equal(await commit(url, `return tx.get("large").length`), 262142);
  const rewrite = await call(url, "POST /v1/workflows/script", `tx.put("large", tx.get("large"))`);
  assert.equal(rewrite.code, "limit_exceeded");
});

test("a limit that is one above its ceiling fails the deploy", async () => {
  const ceilings = {
    keys: 256,
    keyBytes: 512,
    valueBytes: 256 << 10,
    resultBytes: 256 << 10,
    argumentsBytes: 1 << 20,
    cpuMs: 500,
    memoryBytes: 128 << 20,
  };
  const file = join(dir, "greedy.js");
  for (const [name, most] of Object.entries(ceilings)) {
    const greedy = `workflow({ limits: { ${name}: ${most + 1} }, run() {} })`;
    await writeFile(file, `import { workflow } from "leaseflow"; export const it = ${greedy}`);
    const stderr = new RegExp(`${name} must be .* to ${most}`);
    await assert.rejects(operate("deploy", file, "--allow-removing"), { stderr });
  }
});

test("a whole number is a counter however it was spelled, and an absent key is 0", async () => {
  const file = join(dir, "counters");
  await writeFile(file, `{"key":"point","value":100.00}\n{"key":"power","value":1e2}\n`);
  await operate("import", file);
  const source = `return ["point", "power", "absent"].map((key) => (tx.add(key, 1), tx.take(key, 500)))`;
  assert.deepEqual(await commit(url, source), [101, 101, 1]);
});

test("`next` is good after its own entry, and all that were near it, have gone", async () => {
  const first = `const all = tx.sorted("paged");
    for (let n = 0; n < 2000; n++) all.put([n], n);
    return all.range({ limit: 500 }).next`;
  const next = JSON.stringify(await commit(url, first, "roomy"));
  await commit(url, `for (let n = 1; n < 1500; n++) tx.sorted("paged").delete([n])`, "roomy");
  const page = await commit(url, `return tx.sorted("paged").range({ after: ${next}, limit: 1 })`);
  assert.deepEqual(page.entries, [{ key: [1500], value: 1500 }]);
});

test("a timer that cannot be set throws a TypeError", async () => {
  for (const timer of [
    `"absent", null, { afterMs: 1 }`,
    `"ask", "", { afterMs: 1 }`,
    `"script", "", { afterMs: 1, id: tx.id }`,
    `"script", "", { afterMs: 3700 * 86400000 }`,
  ]) {
    const id = { "idempotency-key": crypto.randomUUID() };
    assert.equal(await thrownBy(`tx.schedule(${timer})`, id), "TypeError", timer);
  }
  await commit(url, `tx.schedule("script", "", { afterMs: 3640 * 86400000 })`);
});

// Checks what ../reference/api.md promises of the id window.

import assert from "node:assert/strict";
import test, { after } from "node:test";
import { eventually, startDev } from "../../sdk/typescript/test/cluster.js";
import { SCRIPTED, call, commit, parseLines, patient } from "./calls.js";

const [WINDOW_MS, HOUR_MS] = [2000, 3_600_000];
const { url, operate, stop } = await startDev(SCRIPTED);
after(stop);
await assert.rejects(operate("run", "failUnless", '"mended"', "--id", "failed"), { code: 3 });
await operate("id-window", `${WINDOW_MS}ms`, "--yes");

/** @param {number} [ms] @returns {Record<string, string>} */
const sentAt = (ms) => (ms ? { "leaseflow-first-sent": String(ms) } : {});
/** @param {string} id @param {number} [ms] */
const run = (id, ms) =>
  call(url, "POST /v1/workflows/script", "", { "idempotency-key": id, ...sentAt(ms) });
/** @param {string} id */
const untilForgotten = (id) =>
  eventually(async () => (await call(url, `GET /v1/outcomes/${id}`)).http === 404);

test(
  "an id is kept for a window after its decision, though it was first sent before",
  patient,
  async () => {
    // A slow machine may find the request too old already.
    const beganMs = await eventually(async () => {
      const nowMs = Date.now();
      return (await run("late", nowMs - 0.9 * WINDOW_MS)).http === 200 ? nowMs : 0;
    });
    await untilForgotten("late");
    assert.ok(Date.now() - beganMs >= WINDOW_MS, `it lasted ${Date.now() - beganMs} ms`);
  },
);

test("past the window a redo is refused, and its dead letter stays", patient, async () => {
  await untilForgotten("failed");
  await commit(url, `tx.put("mended", true)`);
  await assert.rejects(operate("dead-letters", "--redo", "--yes"), { code: 1 });
  assert.equal((await call(url, "GET /v1/keys/mended:runs")).http, 404);
  assert.deepEqual(
    parseLines(await operate("dead-letters")).map(({ id }) => id),
    ["failed"],
  );
});

test("an id needs a time that is at most a day ahead, even after --forever", patient, async () => {
  for (const id of ["during", "after"]) {
    for (const ms of [undefined, Date.now() + 25 * HOUR_MS]) {
      const cancel = await call(url, `POST /v1/outcomes/${id}/cancel`, undefined, sentAt(ms));
      assert.deepEqual([(await run(id, ms)).code, cancel.code], ["bad_request", "bad_request"]);
    }
    assert.equal((await run(id, Date.now() + 23 * HOUR_MS)).status, "committed");
    await operate("id-window", "--forever");
  }
});

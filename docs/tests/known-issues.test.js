// What the manual promises, and the program does not do yet. Each check is expected to fail.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test from "node:test";
import { openTerminal } from "./pages.js";

test("known issue: a retry gets its first outcome though its workflow has become a query", async (t) => {
  const { dir, operate } = await openTerminal(t, "docs/tests/workflows.ts");
  const deposit = () => operate("run", "deposit", '{"to": "ann", "cents": 5}', "--id", "first");
  const first = await deposit();
  const code = `import { query } from "leaseflow"; export const deposit = query({ run: () => 0 });`;
  await writeFile(join(dir, "query.ts"), code);
  await operate("deploy", join(dir, "query.ts"), "--allow-removing");
  const retried = await deposit();
  assert.throws(() => assert.equal(retried, first), "it is mended, so make this a plain test");
});

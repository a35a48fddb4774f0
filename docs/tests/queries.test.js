// What the manual says of queries and ids.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test from "node:test";
import { openTerminal } from "./pages.js";

test("a retry gets its first outcome though its workflow has become a query", async (t) => {
  const { dir, operate } = await openTerminal(t, "docs/tests/workflows.ts");
  const deposit = () => operate("run", "deposit", '{"to": "ann", "cents": 5}', "--id", "first");
  const first = await deposit();
  const code = `import { query } from "leaseflow"; export const deposit = query({ run: () => 0 });`;
  await writeFile(join(dir, "query.ts"), code);
  await operate("deploy", join(dir, "query.ts"), "--allow-removing");
  assert.equal(await deposit(), first);
});

// The web's globals in a workflow, beside Node's, and the packages that need them.

import assert from "node:assert/strict";
import test from "node:test";
import { Testbed } from "leaseflow/testing";
import { cases } from "./globals/cases.js";

const open = () => new Testbed(new URL("globals/workflows.ts", import.meta.url));
const testbed = open();

for (const [name, inNode] of Object.entries(cases)) {
  test(`as in Node: ${name}`, async () => {
    assert.deepEqual(await testbed.run("tryCase", name), JSON.parse(JSON.stringify(inNode())));
  });
}

test("id packages give each request its own ids, and each run of a test the same", async () => {
  const idsOfThreeRequests = async () => {
    const fresh = Object.assign(open(), { now: 1_800_000_000_000 });
    return (await Promise.all([1, 2, 3].map(() => fresh.run("makeIds", {})))).flat();
  };
  const ids = await idsOfThreeRequests();
  assert.equal(new Set(ids).size, 18);
  assert.deepEqual(await idsOfThreeRequests(), ids);
});

// Deploys the snippets of the recipes and the reference, which are shorter than the examples'
// own code, and so are not run by those tests.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import test from "node:test";
import { Client } from "leaseflow/client";
import { PATIENCE_MS } from "../../sdk/typescript/test/cluster.js";
import { block, blocks, openTerminal } from "./pages.js";

const RECIPES = "docs/guides/recipes.md";
const REFERENCE = "docs/reference/workflows.md";

/** The workflow that is made of each fragment: its page, and some of its text. */
const FRAGMENTS = {
  email: [RECIPES, 'tx.emit("emails"'],
  hold: [RECIPES, 'tx.schedule("release"'],
  file: [RECIPES, "put([tx.now, tx.id]"],
  open: [RECIPES, "too_many_holds"],
  post: [RECIPES, "old.lines + 1"],
  count: [REFERENCE, "sold_out"],
  expire: [REFERENCE, "tx.expiresAt"],
  range: ["docs/reference/collections.md", "monday"],
};

const MODULE = `
  import { abort, query, workflow, type Transaction } from "leaseflow";
  import { z } from "zod";
  const [DAY_MS, monday, friday, cents, fee, party] = [86_400_000, 0, 1e13, 900, 24, 2];
  const [rider, driver, account, name, id, key] = ["ann", "di", "ann", "h", "r", "k"];
  const [promo, city, show, receipt] = ["welcome", "oslo", "hamlet", {}];
  export const release = workflow({ run() {} });
  ${block(RECIPES, "ts", "function index")}
  export const enrol = workflow({ run: (tx, key) => index(tx, key, { email: "e", city, rating: 5 }) });
  ${block(REFERENCE, "ts", "topUp").replace(/^import .*/, "")}
  ${blocks(RECIPES, "ts")
    .filter((code) => code.includes("export const"))
    .join("")}
  ${Object.entries(FRAGMENTS)
    .map(
      ([name, [page, text]]) =>
        `export const ${name} = workflow({ run(tx) { ${block(page, "ts", text)} } });`,
    )
    .join("")}`;

test("the snippets do what their pages say", { timeout: 3 * PATIENCE_MS }, async (t) => {
  const { dir, url, operate, paste } = await openTerminal(t, "docs/tests/workflows.ts");
  await writeFile(join(dir, "snippets.ts"), MODULE);
  await operate("deploy", join(dir, "snippets.ts"), "--allow-removing");
  const keys = Object.entries({ "earnings:di": 700, "seats:hamlet": 3, "promo:welcome": 100 });
  await writeFile(
    join(dir, "keys"),
    keys.map(([key, value]) => JSON.stringify({ key, value })).join("\n"),
  );
  await operate("import", join(dir, "keys"));
  const client = new Client({ urls: url, timeoutMs: PATIENCE_MS });
  /** @type {(name: string, args?: any, id?: string) => Promise<any>} */
  const run = (name, args = null, id = crypto.randomUUID()) => client.run(name, args, { id });
  const firstEvent = async (/** @type {string} */ topic) => {
    for await (const { value } of client.events(topic)) return value;
  };

  for (const name of Object.keys(FRAGMENTS)) await run(name, null, name);
  assert.deepEqual(await firstEvent("emails"), { rider: "ann", cents: 900 });
  assert.deepEqual(await client.get("hold:h"), { rider: "ann", cents: 900 });
  assert.deepEqual(await client.get("account:ann"), { cents: 900, lines: 1 });
  assert.match(await operate("export", "--prefix", "receipt:expire"), /expiresAtMs/);
  assert.equal((await run("statement", { rider: "ann", fromMs: 0, toMs: 1e13 })).entries.length, 2);
  await assert.rejects(run("count"), { code: "sold_out" });
  assert.equal(await client.get("fees:oslo"), 24);
  await Promise.all([run("open"), run("open"), run("enrol", "driver:di")]);
  await assert.rejects(run("open"), { code: "too_many_holds" });
  await assert.rejects(run("enrol", "driver:ed"), { code: "email_taken" });

  await Promise.all([run("startPayouts"), run("startPayouts"), run("midnight", { night: 1 })]);
  await paste(block(RECIPES, "sh", "payout"));
  assert.deepEqual(await firstEvent("transfers"), { driver: "di", cents: 700, night: 20001 });
  assert.equal(await run("balance", { driver: "di" }), 0);

  await assert.rejects(run("topUp", { rider: "ann", cents: 0 }), { code: "invalid_arguments" });
  await run("topUp", { rider: "ann", cents: 5 });
  await paste(block(RECIPES, "sh", "migrate"));
  assert.deepEqual(await client.get("wallet:ann"), { cents: 5, currency: "EUR" });
});

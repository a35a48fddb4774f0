// A real browser and a real cluster, for one test file.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { join } from "node:path";
import test, { after } from "node:test";
import { chromium } from "playwright-core";
import { PATIENCE_MS, startCluster } from "../../sdk/typescript/test/cluster.js";

const executablePath = ["chromium", "chromium-browser", "google-chrome"]
  .flatMap((name) => process.env.PATH.split(":").map((folder) => join(folder, name)))
  .find(existsSync);
assert.ok(executablePath, "Chromium is not installed; run scripts/setup sdks");
// Its sandbox refuses to start under root.
export const browser = await chromium.launch({
  executablePath,
  chromiumSandbox: process.getuid() !== 0,
});
after(() => browser.close());
export const cluster = await startCluster();
after(cluster.stop);
export const [home, ...others] = cluster.urls;

/** Any exception, breach of the policy or request to another host fails the test. */
export function pageTest(name, path, body) {
  test(name, async (context) => {
    const page = await (await browser.newContext()).newPage();
    context.after(() => page.context().close());
    page.setDefaultTimeout(PATIENCE_MS);
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.stack));
    page.on("request", (sent) => sent.url().startsWith(`${home}/`) || faults.push(sent.url()));
    page.on("console", (line) => /Security Policy/.test(line.text()) && faults.push(line.text()));
    await page.goto(`${home}/#/${path}`);
    await body(page).finally(() => assert.deepEqual(faults, []));
    assert.equal(await page.locator("main img").count(), 0);
  });
}

export const see = (page, card, hasText) =>
  page.getByRole("region", { name: card, exact: true }).filter({ hasText }).waitFor();
export const seeRow = (page, ...texts) =>
  texts
    .reduce((rows, hasText) => rows.filter({ hasText }), page.getByRole("row"))
    .first()
    .waitFor();
export const go = (page, name) => page.getByRole("navigation").getByText(name).click();
export const press = (page, name) => page.getByRole("button", { name, exact: true }).click();

export async function run(url, workflow, args) {
  const headers = { "leaseflow-timeout-ms": String(PATIENCE_MS) };
  const request = { method: "POST", body: JSON.stringify(args), headers };
  const { status } = await (await fetch(`${url}/v1/workflows/${workflow}`, request)).json();
  assert.match(status, /committed|aborted/);
}

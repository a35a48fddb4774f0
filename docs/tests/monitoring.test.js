// Checks the metrics that ../operations names against those that a real cluster gives.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import test, { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CLONE, startCluster } from "../../sdk/typescript/test/cluster.js";

const cluster = await startCluster();
after(cluster.stop);

/** @param {string} name */
const read = (name) => readFileSync(join(CLONE, "docs/operations", name), "utf8");
/** @param {{ url: string }} node */
const scrape = async ({ url }) => (await fetch(`${url}/metrics`)).text();

/** Both kinds of node, while a key is hot and an event waits: until then, those are absent. */
async function scrapeAll() {
  const request = { method: "POST", body: '{"keys": ["hot"]}' };
  const use = async () =>
    (await fetch(`${cluster.urls[0]}/v1/workflows/increment`, request)).text();
  const news = { method: "POST", body: '{"topic": "news", "values": [1]}' };
  await fetch(`${cluster.urls[0]}/v1/workflows/announce`, news);
  const scrapeWorkers = async () => (await Promise.all(cluster.workers.map(scrape))).join("");
  while (!(await scrapeWorkers()).includes('{topic="news"} 1')) await sleep(100);
  for (let round = 0; round < 10; round++) await Promise.all(Array.from({ length: 32 }, use));
  const texts = await Promise.all([...cluster.workers, cluster.stores[0]].map(scrape));
  return texts.join("").split("\n");
}

const lines = await scrapeAll();

for (const file of ["alerts.yml", "monitoring.md"]) {
  test(`every metric and label in ${file} exists`, () => {
    const selectors = [...read(file).matchAll(/\b((?:leaseflow|process)_\w+)(?:{([^}]*)})?/g)];
    assert.ok(selectors.length > 10);
    for (const [selector, name, labels = ""] of selectors) {
      const wanted = [...labels.matchAll(/(\w+)(?:=~?"([^"]*)")?/g)].flatMap(([, label, values]) =>
        values === undefined ? `${label}="` : values.split("|").map((it) => `${label}="${it}"`),
      );
      const series = lines.filter((line) => line.split(/[{ ]/)[0] === name).join();
      assert.ok(
        series && wanted.every((label) => series.includes(label)),
        `no node has ${selector}`,
      );
    }
  });
}

test("every query in grafana.json has metrics with the labels that it uses", () => {
  /** @type {{ panels: { targets?: { expr: string, legendFormat: string }[] }[] }} */
  const { panels } = JSON.parse(read("grafana.json"));
  const queries = panels.flatMap((panel) => panel.targets ?? []);
  assert.ok(queries.length > 10);
  for (const { expr, legendFormat } of queries) {
    const names = expr.match(/\b(?:leaseflow|process)_\w+/g) ?? assert.fail(expr);
    const matchers = expr.match(/\w+="[^"]*"/g) ?? [];
    const grouped = [...`${expr} ${legendFormat}`.matchAll(/by \((.*?)\)|{{(.*?)}}/g)]
      .flatMap(([, by, shown]) => (by ?? shown).split(", "))
      .filter((label) => label !== "instance") // Prometheus adds that one.
      .map((label) => `${label}="`);
    for (const name of names) {
      const series = lines.filter((line) => line.split(/[{ ]/)[0] === name).join();
      const hasLabels = [...matchers, ...grouped].every((label) => series.includes(label));
      assert.ok(series && hasLabels, `no node has ${name} as ${expr} needs it`);
    }
  }
});

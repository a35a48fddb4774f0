// Checks the metrics that ../operations names against those that a real cluster gives.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { get } from "node:https";
import { join } from "node:path";
import { text } from "node:stream/consumers";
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
  const failing = { method: "POST", headers: { "idempotency-key": "fails" }, body: '"throw"' };
  await fetch(`${cluster.urls[0]}/v1/workflows/misbehave`, failing);
  while (!(await scrapeWorkers()).includes('{topic="leaseflow.dead-letters"} 1')) await sleep(100);
  while (!(await scrapeWorkers()).includes('{topic="news"} 1')) await sleep(100);
  for (let round = 0; round < 10; round++) await Promise.all(Array.from({ length: 32 }, use));
  const texts = await Promise.all([...cluster.workers, cluster.stores[0]].map(scrape));
  return texts.join("").split("\n");
}

/** Only a node with a certificate says when that expires. */
async function scrapeSecured() {
  const secured = await startCluster({ isSecured: true });
  after(secured.stop);
  const token = await secured.operate("tokens", "create", "scraper", "--scopes", "monitor");
  const ca = readFileSync(join(secured.dir, "certs/ca.pem"));
  const headers = { authorization: `Bearer ${token.trim()}` };
  const request = get(`${secured.stores[0].url}/metrics`, { ca, headers });
  return (await text((await once(request, "response"))[0])).split("\n");
}

const lines = [...(await scrapeAll()), ...(await scrapeSecured())];

/** The sum over all nodes. @param {string} series */
const total = (series) =>
  lines
    .filter((line) => line.startsWith(`${series} `))
    .reduce((sum, line) => sum + Number(line.slice(series.length)), 0);

test("the figures are those of what was done", () => {
  const days = (total("leaseflow_certificate_expiry_timestamp_seconds") - Date.now() / 1e3) / 86400;
  assert.equal(Math.round(days), 825);
  assert.equal(total("leaseflow_deployment"), cluster.workers.length);
  assert.equal(total('leaseflow_workflow_latency_seconds_count{workflow="announce"}'), 1);
  const timed = total('leaseflow_workflow_latency_seconds_bucket{le="+Inf",workflow="increment"}');
  assert.ok(timed > 0 && timed < total("leaseflow_wait_seconds_count"));
  assert.ok(total("leaseflow_store_disk_free_bytes") < total("leaseflow_store_disk_size_bytes"));
});

for (const file of ["alerts.yml", "monitoring.md"]) {
  test(`every metric and label in ${file} exists`, () => {
    const selectors = [...read(file).matchAll(/\b((?:leaseflow|process)_\w+)(?:{([^}]*)})?/g)];
    assert.ok(selectors.length > 10);
    for (const [selector, name, labels = ""] of selectors) {
      const wanted = [...labels.matchAll(/(\w+)(?:(?:!=|=~?)"([^"]*)")?/g)].flatMap(
        ([, label, values]) =>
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

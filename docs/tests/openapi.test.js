// Checks ../openapi.yaml against the server's routes, and against a real cluster's answers.

import assert from "node:assert/strict";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import test, { after } from "node:test";
import { Validator } from "@seriousme/openapi-schema-validator";
import { Ajv2020 } from "ajv/dist/2020.js";
import { CLONE, PATIENCE_MS, eventually, startCluster } from "../../sdk/typescript/test/cluster.js";

const validator = new Validator();
const validity = await validator.validate(join(CLONE, "docs/openapi.yaml"));
/** @type {Record<string, Record<string, any>>} */
const paths = /** @type {any} */ (validator.resolveRefs()).paths;
const ajv = new Ajv2020({ allowUnionTypes: true, formats: { int64: true } });

test("every integer has 64 bits, as times need in a generated client", () => {
  JSON.stringify(validator.specification, (name, part) => {
    if ([part?.type].flat().includes("integer")) assert.equal(part.format, "int64", name);
    return part;
  });
});

const cluster = await startCluster();
after(cluster.stop);

/** @typedef {{ body?: string, headers?: Record<string, string> }} Options */

/** The operations that have been called. */
const called = new Set();

/** @param {string} template @param {string} path */
const fits = (template, path) => new RegExp(`^${template.replace(/{\w+}/g, "[^/]*")}$`).test(path);

/** The description lets later versions add members. This version must have no others. @param {any} schema */
const closed = (schema) =>
  JSON.parse(JSON.stringify(schema), (_, part) =>
    part?.properties ? { ...part, additionalProperties: false } : part,
  );

/** Makes a call, and checks its answer. @param {number} status @param {string} call @param {Options} options */
async function expect(status, call, { body, headers } = {}) {
  const [method, target] = call.split(" ");
  const template = Object.keys(paths).find((each) => fits(each, target.split("?")[0]));
  const operation = paths[template ?? ""]?.[method.toLowerCase()];
  assert.ok(operation, `${call} is not described`);
  called.add(operation);

  headers = { "leaseflow-timeout-ms": String(PATIENCE_MS), ...headers };
  const response = await fetch(cluster.urls[0] + target, { method, body, headers });
  const text = await response.text();
  assert.equal(response.status, status, `${call}: ${text}`);
  const type = response.headers.get("content-type")?.split(";")[0] ?? "";
  const content = (operation.responses[status] ?? operation.responses.default)?.content?.[type];
  assert.ok(content, `${call}: ${status} as ${type} is not described`);
  assert.ok(text || type.includes("jsonl"), `${call} has no body`);
  const values = type.includes("json")
    ? text
        .split("\n")
        .filter(Boolean)
        .map((line) => JSON.parse(line))
    : [text];
  for (const value of values) {
    assert.ok(
      ajv.validate(closed(content.schema), value),
      `${call}: ${ajv.errorsText()} in ${text}`,
    );
  }
}

/** A router cannot be asked for its routes, so they are read from the source. */
function routes() {
  const root = join(CLONE, "crates/worker/src");
  const files = readdirSync(root, { recursive: true, encoding: "utf8" });
  const sources = files
    .filter((file) => file.endsWith(".rs"))
    .map((file) => readFileSync(join(root, file)));
  return [...sources.join().matchAll(/\.route\(\s*([^,]+),/g)].map(([, path]) =>
    path.endsWith("batch::PATH") ? "/v1/batch" : JSON.parse(path).replace(/{\*?\w+}/g, "1"),
  );
}

test("it is valid OpenAPI", () => assert.deepEqual(validity, { valid: true }));

test("every route is described, with each method that the server allows there", async () => {
  assert.ok(routes().includes("/healthz"));
  for (const path of routes()) {
    const refusal = await fetch(cluster.urls[0] + path, { method: "PATCH" });
    const allowed = refusal.headers.get("allow")?.toLowerCase().split(",") ?? ["?"];
    // Cancelling shares a route with looking up, since an id may have slashes in it.
    const templates = Object.keys(paths).filter((each) =>
      fits(each.replace(/\/cancel$/, ""), path),
    );
    for (const method of allowed.filter((method) => method !== "head")) {
      assert.ok(
        templates.some((each) => paths[each][method]),
        `describe ${method} ${path} in docs/openapi.yaml`,
      );
    }
  }
});

test("answers fit their descriptions", async () => {
  const [run, headers] = ["POST /v1/workflows/increment", { "idempotency-key": "first" }];
  await expect(200, run, { body: '{"keys": ["a", "b"]}', headers });
  await expect(422, run, { body: '{"keys": []}', headers });
  await expect(409, run, { body: "null" });
  await expect(409, run, { body: "null", headers: { "idempotency-key": "failed" } });
  await expect(200, "GET /v1/dead-letters");
  await expect(200, "POST /v1/dry-runs/increment", { body: '{"keys": ["a"]}' });
  await expect(200, "POST /v1/dry-runs/increment", { body: "null" });
  await expect(404, "POST /v1/dry-runs/absent", { body: "{}" });
  await expect(400, run, { body: "{" });
  await expect(413, run, { body: " ".repeat(2 << 20) });
  await expect(404, "POST /v1/workflows/absent", { body: "{}" });
  await expect(200, "GET /v1/outcomes/first");
  await expect(404, "GET /v1/outcomes/second");
  await expect(200, "POST /v1/outcomes/first/cancel");
  await expect(409, "POST /v1/outcomes/second/cancel");
  await expect(409, "GET /v1/outcomes/second");
  await expect(200, "POST /v1/workflows/announce", { body: '{"topic": "news", "values": [1]}' });
  await expect(200, "POST /v1/topics/news/receive", { body: '{"waitMs": 60000}' });
  await expect(400, "POST /v1/topics/news/receive", { body: '{"max": 0}' });
  await expect(200, "POST /v1/topics/news/ack", { body: '{"ids": ["unknown"]}' });
  await expect(200, "POST /v1/topics/news/peek");
  await expect(200, "POST /v1/by-name/topics/peek?name=News");
  const held = '{"events": [{"id": "unknown", "attempt": 1}], "leaseMs": 0}';
  await expect(200, "POST /v1/topics/news/lease", { body: held });
  await expect(200, "POST /v1/topics/news/release", { body: '{"ids": ["unknown"], "receipt": 1}' });
  await expect(200, "GET /v1/keys/a");
  await expect(404, "GET /v1/keys/absent");
  await expect(200, "POST /v1/workflows/file", { body: '{"key": "filed", "count": 2}' });
  await expect(200, "POST /v1/dry-runs/file", { body: '{"key": "filed", "count": 3}' });
  await expect(200, "POST /v1/workflows/look", { body: "[]", headers });
  await expect(200, "POST /v1/watch/look", { body: "[]" });
  await expect(409, "POST /v1/by-name/watch?name=look", { body: "7" });
  await expect(404, "POST /v1/watch/increment", { body: "[]" });
  await expect(200, "POST /v1/ranges/filed", { body: '{"limit": 1}' });
  await expect(400, "GET /v1/keys/filed");
  await expect(400, "POST /v1/by-name/ranges?name=a", { body: '{"limit": 1}' });
  await expect(200, "GET /v1/keys");
  await expect(200, "GET /v1/keys?prefix=&start=a&limit=1");
  await expect(200, "GET /v1/keys?reverse=true&values=true");
  await expect(400, "GET /v1/keys?limit=1001");
  await expect(200, "GET /v1/leases/a");
  await expect(200, "GET /v1/leases/absent");
  await expect(200, "GET /v1/deployments");
  await expect(400, "POST /v1/deployments", { body: "not a bundle" });
  await expect(200, "POST /v1/deployments/1/rollback");
  await expect(400, "POST /v1/deployments/99/rollback");
  await expect(200, "GET /v1/trial");
  await expect(400, "POST /v1/trials?percent=5", { body: "not a bundle" });
  const tried = join(cluster.dir, "tried.ts");
  writeFileSync(
    tried,
    `import { workflow } from "leaseflow"; export const increment = workflow({ run() {} })`,
  );
  await cluster.operate("deploy", tried, "--trial=100", "--compare", "--allow-removing");
  await expect(200, run, { body: '{"keys": ["a"]}' });
  await eventually(async () => /differed/.test(await cluster.operate("trial", "status")));
  await expect(200, "GET /v1/trial");
  await expect(200, "GET /v1/status");
  await expect(409, "POST /v1/trials?percent=5", { body: "another" });
  await expect(400, "PUT /v1/trials/3", { body: '{"percent": 101}' });
  await expect(200, "PUT /v1/trials/3", { body: '{"percent": 5}' });
  await expect(200, "POST /v1/trials/3/stop?author=ann");
  await expect(400, "POST /v1/trials/3/promote");
  await expect(200, "GET /v1/backup");
  await expect(200, "POST /v1/restore", { body: '"abandon"' });
  await expect(400, "POST /v1/restore/batches", { body: "not a batch" });
  await expect(400, "POST /v1/restore/parts", { body: "{}" });
  await expect(200, "GET /v1/standby");
  await expect(400, "PUT /v1/standby", { body: '{"url": "nowhere"}' });
  await expect(400, "POST /v1/standby/promote");
  await expect(400, "GET /v1/changes");
  const archive = { url: `file://${cluster.dir}/archive`, keepMs: 60_000 };
  await expect(200, "PUT /v1/archive", { body: JSON.stringify(archive) });
  await expect(200, "GET /v1/export?cursor=true");
  await expect(200, run, { body: '{"keys": ["a"]}' });
  await expect(200, "GET /v1/changes");
  await expect(410, "GET /v1/changes?after=1-20000000000-0-0");
  await expect(200, "GET /v1/history/a");
  await expect(200, "GET /v1/by-name/history?name=a&limit=1");
  await expect(410, "GET /v1/history/a?since_unix_ms=1");
  await expect(200, `GET /v1/past/a?at_unix_ms=${Date.now()}`);
  await expect(200, `GET /v1/by-name/past?name=absent&at_unix_ms=${Date.now()}`);
  await expect(200, "GET /v1/archive");
  await expect(200, "GET /v1/status");
  await expect(200, "DELETE /v1/archive");
  await expect(200, "GET /v1/upgrade");
  await expect(200, "POST /v1/upgrade/finalize");
  await expect(200, "PUT /v1/id-window", { body: '{"length_ms": null, "horizon_ms": 0}' });
  await expect(400, "PUT /v1/id-window", { body: '{"length_ms": 1, "horizon_ms": 0}' });
  await expect(200, "POST /v1/tokens", { body: '{"name": "app", "scopes": ["run:pay", "read"]}' });
  await expect(400, "POST /v1/tokens", { body: '{"name": "app", "scopes": ["everything"]}' });
  await expect(200, "GET /v1/tokens");
  await expect(200, "DELETE /v1/tokens/app");
  await expect(200, "POST /v1/tokens", { body: '{"name": "App", "scopes": ["read"]}' });
  await expect(200, "DELETE /v1/by-name/tokens?name=App");
  const brief = { name: "exchange", scopes: ["read:a"], expires_unix_ms: Date.now() + 3600_000 };
  await expect(200, "POST /v1/tokens", { body: JSON.stringify(brief) });
  await expect(200, "GET /v1/tokens");
  await expect(200, "DELETE /v1/tokens/exchange");
  const issuer = {
    url: "https://sso.invalid",
    audience: "a",
    claims: { a: "b" },
    scopes: ["read"],
  };
  for (const name of ["sso", "Sso"]) {
    await expect(200, "POST /v1/issuers", { body: JSON.stringify({ name, ...issuer }) });
  }
  await expect(200, "GET /v1/issuers");
  await expect(200, "DELETE /v1/issuers/sso");
  await expect(200, "DELETE /v1/by-name/issuers?name=Sso");
  // This cluster is open, so it has no callers to sign in or to audit.
  await expect(400, "POST /v1/tokens/exchange", { body: '{"jwt": "a.b.c"}' });
  await expect(400, "POST /v1/sign-in");
  await expect(400, "POST /v1/sign-in/poll", { body: '{"issuer": "sso", "device_code": "d"}' });
  await expect(400, "PUT /v1/audit");
  await expect(200, "DELETE /v1/audit");
  await expect(200, "GET /v1/audit?since_unix_ms=1");
  const slashes = { body: '{"keys": ["a//b"]}', headers: { "idempotency-key": "../id" } };
  await expect(200, "POST /v1/by-name/workflows?name=increment", slashes);
  await expect(200, "POST /v1/by-name/dry-runs?name=increment", slashes);
  await expect(200, "GET /v1/by-name/outcomes?name=../id");
  await expect(200, "POST /v1/by-name/outcomes/cancel?name=../id");
  await expect(200, "POST /v1/by-name/topics/receive?name=News");
  await expect(200, "POST /v1/by-name/topics/ack?name=News", { body: '{"ids": []}' });
  await expect(200, "POST /v1/by-name/topics/lease?name=News", {
    body: '{"events": [], "leaseMs": 1}',
  });
  await expect(200, "POST /v1/by-name/topics/release?name=News", {
    body: '{"ids": [], "receipt": 1}',
  });
  await expect(200, "GET /v1/by-name/keys?name=a//b");
  await expect(404, "GET /v1/by-name/keys?name=a/b");
  await expect(400, "GET /v1/by-name/keys?name=%FF");
  await expect(400, "GET /v1/keys?prefix=%FF");
  await expect(200, "GET /v1/by-name/leases?name=a//b");
  const batched = { "content-type": "application/x-leaseflow-batch-4" };
  await expect(200, "POST /v1/batch", { body: "\x01\x01a", headers: batched });
  await expect(400, "POST /v1/batch", { body: "{}" });
  await expect(403, "GET /v1/status", { headers: { origin: "https://elsewhere.example" } });
  await expect(200, "GET /v1/overview");
  await expect(200, "GET /");
  await expect(200, "GET /dashboard/main.js");
  await expect(404, "GET /dashboard/absent.js");
  await expect(426, "GET /v1/batch");
  for (const path of ["/v1/export", "/v1/status", "/healthz", "/readyz", "/metrics"]) {
    await expect(200, `GET ${path}`);
  }

  cluster.stores.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  const hurried = { "idempotency-key": "third", "leaseflow-timeout-ms": "100" };
  await expect(504, run, { body: '{"keys": ["a"]}', headers: hurried });
  await expect(503, "GET /v1/deployments", { headers: hurried });
  cluster.stores.forEach(({ pid }) => process.kill(pid, "SIGCONT"));

  const operations = Object.values(paths).flatMap(Object.values);
  const missed = operations.filter((each) => each.operationId && !called.has(each));
  assert.deepEqual(
    missed.map((each) => each.operationId),
    [],
    "call these in this test",
  );
});

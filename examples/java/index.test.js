// Runs TopUp.java on a secured cluster, directly and through proxies that spoil its answers.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request as send } from "node:https";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import { promisify } from "node:util";
import { CLONE, startCluster } from "../../sdk/typescript/test/cluster.js";

const cluster = await startCluster({ isSecured: true });
after(cluster.stop);
const [worker] = cluster.urls;
const [ca, trust] = [join(cluster.dir, "certs/ca.pem"), join(cluster.dir, "trust.jks")];
const CLASSPATH = `${cluster.dir}:/usr/share/java/gson.jar`;
/** These shorten a JVM's start. */
const JAVA_TOOL_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC";
const ORDERED_AT_MS = String(Date.now());

/** @param {string[]} command */
async function run([program, ...args], more = {}) {
  const env = { ...process.env, CLASSPATH, JAVA_TOOL_OPTIONS, ...more };
  const options = { cwd: import.meta.dirname, env };
  return (await promisify(execFile)(program, args, options)).stdout.trim();
}

const keytool = "keytool -importcert -noprompt -storetype JKS -storepass changeit".split(" ");
const prepared = Promise.all([
  cluster.operate("tokens", "create", "shop", "--scopes", "run:topUp"),
  cluster.operate("deploy", join(CLONE, "examples/holds/index.ts"), "--allow-removing"),
  cluster.operate("id-window", "24h", "--yes"),
  run(["javac", "-Xlint:all,-path", "-Werror", "-d", cluster.dir, "Leaseflow.java", "TopUp.java"]),
  run([...keytool, "-file", ca, "-keystore", trust]),
]);

/** The order is named after its rider. @param {string[]} urls @param {string} rider */
async function topUp(urls, rider, cents = "5") {
  const [token] = await prepared;
  const java = ["java", `-Djavax.net.ssl.trustStore=${trust}`, "TopUp"];
  const variables = { LEASEFLOW_URL: urls.join(), LEASEFLOW_TOKEN: token.trim() };
  return run([...java, rider, ORDERED_AT_MS, rider, cents], variables);
}

/** @param {import("node:http").RequestListener} handle */
async function proxy(handle) {
  const pem = readFileSync(join(cluster.dir, "certs/nodes/worker-0/node.pem"));
  const server = createServer({ key: pem, cert: pem }, handle);
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `https://127.0.0.1:${/** @type {any} */ (server.address()).port}`;
}

const losing = await proxy((request, response) => {
  const options = { method: "POST", headers: request.headers, ca: readFileSync(ca) };
  const passed = send(worker + request.url, options, (answer) => answer.resume());
  request.pipe(passed).on("close", () => response.destroy());
});
const wrong = await proxy((_, response) => response.end("<html>Welcome</html>"));
const refusing = (/** @type {number} */ status, /** @type {string} */ code) =>
  proxy((_, response) =>
    response.writeHead(status).end(JSON.stringify({ status: "refused", code })),
  );
const [busy, forbidding] = [await refusing(503, "overloaded"), await refusing(403, "forbidden")];

describe("the Java client", { concurrency: true }, () => {
  it("pays once through a proxy's page, an overload and a lost answer", async () => {
    assert.equal(await topUp([busy, wrong, losing, worker], "ann"), "done");
    assert.equal(await cluster.operate("get", "wallet:ann"), "5\n");
    assert.equal(await topUp([losing, worker], "ann", "6"), "not done: id_reused");
  });

  it("believes a refusal only if no earlier copy may have run", async () => {
    assert.equal(await topUp([forbidding], "bo"), "not done: forbidden");
    assert.equal(await topUp([losing, forbidding], "bo"), "may be done, so ask again: forbidden");
  });

  it("takes an abort as final", async () => {
    assert.equal(await topUp([worker], "cy", "-1"), "not done: bad_amount");
  });
});

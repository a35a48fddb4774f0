// The client against a real cluster with TLS and tokens.

import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { appendFile, copyFile, cp, readdir, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import test, { after } from "node:test";
import { rootCertificates } from "node:tls";
import { AddressError, Client } from "leaseflow/client";
import { eventually, PATIENCE_MS, startCluster } from "./cluster.js";
import { startIssuer } from "./issuer.js";

const cluster = await startCluster({ isSecured: true });
after(cluster.stop);

const caFile = join(cluster.dir, "certs/ca.pem");
/** @returns {Client<typeof import("./workflows.ts")>} */
const connect = (options = {}) =>
  new Client({ urls: cluster.urls, timeoutMs: PATIENCE_MS, caFile, ...options });
const refused = (/** @type {string} */ code) => ({ name: "RefusedError", code });

test("a token does what its scopes allow, and no more", async () => {
  const token = await cluster.operate("tokens", "create", "app", "--scopes", "run:increment");
  const client = connect({ token: token.trim() });
  assert.deepEqual(await client.run("increment", { keys: ["a"] }, { id: "first" }), [1]);
  await assert.rejects(client.get("a"), refused("forbidden"));
  await assert.rejects(client.run("increment", { keys: [] }, { id: "first" }), {
    ...refused("id_reused"),
    original: undefined,
  });
});

test("a missing token, a wrong one and an untrusted cluster fail at once", async () => {
  await assert.rejects(connect().get("a"), refused("unauthenticated"));
  await assert.rejects(connect({ token: "wrong" }).get("a"), refused("unauthenticated"));
  await assert.rejects(connect({ caFile: "" }).get("a"), AddressError);
});

test("revoking a token reaches a connection that is open", { timeout: PATIENCE_MS }, async () => {
  const token = await cluster.operate("tokens", "create", "brief", "--scopes", "read");
  const client = connect({ token: token.trim() });
  assert.equal(await client.get("absent"), undefined);
  await cluster.operate("tokens", "revoke", "brief");
  const reading = async () => {
    for (;;) await client.get("absent");
  };
  await assert.rejects(reading, refused("unauthenticated"));
});

for (const batching of [true, false]) {
  const title = `a token file is replaced under load, and no call fails (batching: ${batching})`;
  test(title, { timeout: 3 * PATIENCE_MS }, async (t) => {
    const [name, issuer] = [`file-${batching}`, await startIssuer()];
    t.after(issuer.stop);
    const tokenFile = join(cluster.dir, name);
    const replace = async (/** @type {string} */ text) => {
      await writeFile(`${tokenFile}.next`, text);
      await rename(`${tokenFile}.next`, tokenFile);
    };
    const client = connect({ tokenFile, batching });
    await assert.rejects(client.get("a"), { code: "unauthenticated", message: /token file/ });
    await cluster.operate("issuers", "add", name, ...issuer.flags("app"), "--scopes=run");
    await replace(issuer.sign("stranger"));
    await assert.rejects(client.get("a"), { code: "forbidden", message: /match no issuer/ });

    await replace(await cluster.operate("tokens", "create", name, "--scopes=run"));
    let [done, isOver] = [0, false];
    const keepPaying = async () => {
      for (; !isOver; done++) await client.run("increment", { keys: [name] });
    };
    const someMore = (goal = done + 50) => eventually(async () => isOver || done >= goal);
    const change = async () => {
      await someMore();
      await replace(issuer.sign("app"));
      await cluster.operate("tokens", "revoke", name);
      await someMore();
      // Its JWT is still good, so it gets another token.
      await cluster.operate("tokens", "revoke", `${name}/app`);
      await someMore();
    };
    const paying = Array.from({ length: 8 }, keepPaying);
    await Promise.race([change(), ...paying]).finally(() => (isOver = true));
    await Promise.all(paying);

    // The earlier token is still good, so only the change itself can tell the client.
    await replace(await cluster.operate("tokens", "create", name, "--scopes", `read:${name}`));
    assert.equal(await eventually(() => client.get(name).catch(() => undefined)), done);
    assert.throws(() => connect({ tokenFile, token: "x" }), /not both/);
  });
}

test("a client comes to trust an authority that is put in its file", async () => {
  const own = join(cluster.dir, "own.pem");
  await writeFile(own, rootCertificates[0]);
  const client = connect({ caFile: own });
  await assert.rejects(client.get("a"), AddressError);
  await copyFile(caFile, own);
  await assert.rejects(
    client.get("a").catch(() => client.get("a")),
    refused("unauthenticated"),
  );
});

test("a client does not believe a revoked certificate", async () => {
  const [own, issued] = [join(cluster.dir, "wary/ca.pem"), join(cluster.dir, "certs/issued")];
  await cp(caFile, own);
  for (const [role, refusal] of Object.entries({
    store: { code: "unauthenticated" },
    worker: { code: "bad_address", message: /revoked/ },
  })) {
    for (const name of (await readdir(issued)).filter((it) => it.startsWith(role))) {
      const text = await readFile(join(issued, name), "utf8");
      await appendFile(join(cluster.dir, "wary/revoked.pem"), text.trim());
    }
    await assert.rejects(connect({ caFile: own }).get("a"), refusal);
  }
});

test("a file of authorities may have a byte order mark, and one in UTF-16 is named", async () => {
  const own = join(cluster.dir, "marked.pem");
  const text = `\ufeff${rootCertificates[0]}\n\ufeff${await readFile(caFile)}`;
  await writeFile(own, text);
  await assert.rejects(connect({ caFile: own }).get("a"), refused("unauthenticated"));
  await writeFile(own, text, "utf16le");
  assert.throws(() => connect({ caFile: own }), /marked.pem is not PEM in UTF-8/);
});

test("a revocation is heeded after a change of directory", async () => {
  const [own, issued] = [join(cluster.dir, "left"), join(cluster.dir, "certs/issued")];
  await cp(caFile, join(own, "ca.pem"));
  for (const name of await readdir(issued)) {
    await appendFile(join(own, "revoked.pem"), await readFile(join(issued, name)));
  }
  const home = process.cwd();
  process.chdir(own);
  const client = connect({ caFile: "ca.pem" });
  process.chdir(home);
  await assert.rejects(client.get("a"), /is revoked/);
});

test("an authority may be in the trusted form", async () => {
  const [own, text] = [join(cluster.dir, "trusted.pem"), await readFile(caFile, "utf8")];
  await writeFile(own, text.replaceAll(" CERTIFICATE-", " TRUSTED CERTIFICATE-"));
  await assert.rejects(connect({ caFile: own }).get("a"), refused("unauthenticated"));
});

test("each block in a file of certificates is understood or named", async () => {
  const [own, issued] = [join(cluster.dir, "blocks/ca.pem"), join(cluster.dir, "certs/issued")];
  /** @param {string} label @param {Buffer[]} parts @returns {string} */
  const block = (label, ...parts) =>
    `-----BEGIN ${label}-----\n${Buffer.concat(parts).toString("base64")}\n-----END ${label}-----\n`;
  const settings = Buffer.from("300ca00a06082b06010505070302", "hex");
  const files = await Promise.all((await readdir(issued)).map((it) => readFile(join(issued, it))));
  /** @param {string} label @param {Buffer[]} after @returns {string} */
  const all = (label, ...after) =>
    files.map((it) => block(label, new X509Certificate(it).raw, ...after)).join("");
  const [key, crl] = [block("PRIVATE KEY", settings), block("X509 CRL", settings)];
  await cp(caFile, own);
  await appendFile(own, key);
  for (const [list, cause] of [
    [all("TRUSTED CERTIFICATE", settings), "is revoked"],
    [all("X509 CERTIFICATE"), "is revoked"],
    [key + all("CERTIFICATE"), "is revoked"],
    [key, "PRIVATE KEY"],
    [crl, "X509 CRL"],
    [block("CERTIFICATE", settings), "number 1 cannot be read"],
    [`${files[0]}`.slice(200), "not PEM"],
  ]) {
    await writeFile(join(cluster.dir, "blocks/revoked.pem"), list);
    await assert.rejects(connect({ caFile: own }).get("a"), new RegExp(cause));
  }
  await appendFile(own, crl);
  assert.throws(() => connect({ caFile: own }), /ca.pem has a block of X509 CRL/);
});

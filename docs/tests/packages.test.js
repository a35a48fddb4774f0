// Checks what the SDKs' manifests and the files for containers are promised to say.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import test from "node:test";

/** @param {string} path */
const read = (path) => readFileSync(new URL(`../../${path}`, import.meta.url), "utf8");

test("the SDKs ask for no more than their READMEs say", () => {
  const { dependencies, peerDependencies, scripts, engines } = JSON.parse(
    read("sdk/typescript/package.json"),
  );
  assert.deepEqual(
    { ...dependencies, ...peerDependencies, ...scripts, ...engines },
    { node: ">=20" },
  );
  assert.match(read("sdk/python/pyproject.toml"), /^requires-python = ">=3\.10"$/m);
  assert.match(read("sdk/python/pyproject.toml"), /^dependencies = \["h11[^"]*"\]$/m);
  assert.equal(read("sdk/go/go.mod"), "module leaseflow\n\ngo 1.19\n");
});

test("the image runs as user 7400, and compose has five nodes and publishes only on loopback", () => {
  assert.equal(
    read("packaging/Dockerfile")
      .match(/^USER .*/gm)
      ?.at(-1),
    "USER 7400:7400",
  );
  const compose = read("packaging/compose.yaml");
  assert.equal(compose.match(/(?<=command: )\w+/g)?.join(), "store,store,store,worker,worker");
  for (const ports of compose.match(/ports:.*/g) ?? assert.fail("nothing is published")) {
    assert.match(ports, /^ports: \["127\.0\.0\.1:\d+:\d+"\]$/);
  }
});

test("a pod creates a replica only on an empty volume, and before CREATE_UNTIL", (t) => {
  const dir = mkdtempSync(join(tmpdir(), "leaseflow-"));
  t.after(() => rmSync(dir, { recursive: true }));
  const [script] =
    read("packaging/kubernetes/store.yaml").match(/^ +if \[.*?^ +fi$/ms) ??
    assert.fail("no script");
  const said = (CREATE_UNTIL = "") => {
    const env = { ...process.env, CREATE_UNTIL, LEASEFLOW_DIR: dir };
    return String(execFileSync("sh", ["-c", script.replace("exec", "echo")], { env }));
  };
  const [past, future] = [-3600, 3600].map((seconds) => (Date.now() / 1000 + seconds).toFixed());
  assert.deepEqual([said(), said(past), said(future)], ["", "", "leaseflow store --create\n"]);
  mkdirSync(join(dir, "data"));
  assert.equal(said(future), "");
});

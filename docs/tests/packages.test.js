// Checks what the SDKs' manifests and the files for containers are promised to say.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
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

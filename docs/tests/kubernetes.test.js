// Checks the rules of ../operations/containers.md that no tool for manifests knows of.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";

/** @param {string} path */
const read = (path) => readFileSync(new URL(path, import.meta.url), "utf8");

test("an apply restarts no store node, since another may be down", () => {
  const manifest = read("../../packaging/kubernetes/store.yaml");
  assert.match(manifest, /^ {2}updateStrategy: \{ type: OnDelete \}$/m);
  // It works only with rolling updates.
  assert.doesNotMatch(read("../operations/containers.md"), /rollout \w+ statefulset/);
});

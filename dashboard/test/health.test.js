import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import { workerState } from "../health.js";

test("every verdict of the API is put into words", () => {
  const api = readFileSync(new URL("../../docs/openapi.yaml", import.meta.url), "utf8");
  for (const verdict of /enum: \[null, (Expired.*)\]/.exec(api)[1].split(", ")) {
    assert.doesNotMatch(workerState({ verdict })[1], new RegExp(verdict));
  }
});

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import { clusterState, notices, storeState, workerState } from "../health.js";

test("every verdict of the API is put into words", () => {
  const api = readFileSync(new URL("../../docs/openapi.yaml", import.meta.url), "utf8");
  for (const verdict of /enum: \[null, (Expired.*)\]/.exec(api)[1].split(", ")) {
    assert.doesNotMatch(workerState({ verdict })[1], new RegExp(verdict));
  }
});

test("healing is announced unless there is nothing to say", () => {
  const live = (activity) => {
    const store = { state: "ready", is_ready: true, advice: [], healing: { activity, note: "so" } };
    return { overview: { workers: [], stores: [store] } };
  };
  assert.deepEqual(notices(live("idle")), []);
  assert.deepEqual(notices(live("healing")), [["warn", "Healing: so."]]);
  assert.deepEqual(clusterState(live("stuck")), ["bad", "The store cannot heal"]);
});

test("a disk that is filling turns its node and the badge amber", () => {
  const store = { state: "ready", is_ready: true, advice: [] };
  const badge = (it) => clusterState({ overview: { workers: [], stores: [store, it] } });
  const filling = { ...store, is_filling: true };
  assert.deepEqual(badge(store), ["good", "All nodes ready"]);
  assert.deepEqual(badge(filling), ["warn", "All nodes ready, 1 disk filling"]);
  assert.deepEqual(storeState(filling), ["warn", "disk filling: ready"]);
});

test("the badge counts a worker that has gone beside a node that is down", () => {
  const overview = { workers: [], departed: ["worker-1"], stores: [{ advice: [] }] };
  assert.deepEqual(clusterState({ overview }), ["warn", "2 nodes not ready"]);
});

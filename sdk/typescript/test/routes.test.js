import assert from "node:assert/strict";
import { test } from "node:test";
import { Routes } from "../src/routes.js";

test("advice with no URL retracts a route", () => {
  /** @type {any[]} */
  const [worker, run] = [
    { url: "a", isConnected: () => true },
    { subject: "pay", args: '{"city":"oslo"}' },
  ];
  const routes = new Routes([worker]);
  const chosen = ["a", "stranger", ""].map((url) => {
    routes.learn({ workflow: "pay", member: "city", value: "oslo", url, strength: 9 });
    return routes.choose(run);
  });
  assert.deepEqual(chosen, [0, 0, undefined]);
});

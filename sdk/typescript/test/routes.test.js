import assert from "node:assert/strict";
import dns from "node:dns";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Host } from "../src/host.js";
import { Routes } from "../src/routes.js";
import { Worker } from "../src/worker.js";

/** Gives the address that a run goes to after some advice. @param {Routes} routes @param {string} url */
function follow(routes, url) {
  routes.learn({ workflow: "pay", member: "city", value: "oslo", url, strength: 9 });
  return routes.choose({ verb: "run", subject: "pay", args: '{"city":"oslo"}' })?.worker.address;
}

/** @param {string} url */
const hostAt = (url) => new Host(new Worker(url, { batching: true }));

test("advice with no URL retracts a route", (t) => {
  t.mock.method(Worker.prototype, "isConnected", () => true);
  const routes = new Routes([hostAt("http://127.0.0.1:1")]);
  const chosen = ["http://127.0.0.1:1", "stranger", ""].map((url) => follow(routes, url));
  assert.deepEqual(chosen, ["127.0.0.1", "127.0.0.1", undefined]);
});

test("advice counts only for the addresses that a name had at its last lookup", async (t) => {
  let [nowMs, addresses] = [0, ["127.0.0.2", "::1"]];
  t.mock.method(Worker.prototype, "isConnected", () => true);
  t.mock.method(performance, "now", () => ++nowMs);
  t.mock.method(dns.promises, "lookup", async () => addresses.map((address) => ({ address })));
  const host = hostAt("https://workers.test:1");
  /** @param {string[]} urls */
  const followEach = async (...urls) => {
    host.pick(0);
    await setImmediate();
    return urls.map((url) => follow(new Routes([host]), url));
  };
  const [old, added] = ["https://127.0.0.2:1", "https://127.0.0.3:1"];
  assert.deepEqual(await followEach(old, "https://[::1]:1/"), addresses);
  addresses = ["127.0.0.3"];
  const strangers = [added, "https://127.0.0.2:2", "http://127.0.0.2:1"];
  assert.deepEqual(await followEach(...strangers), [undefined, undefined, undefined]);
  nowMs += 10_000;
  assert.deepEqual(await followEach(old, added), [undefined, "127.0.0.3"]);
});

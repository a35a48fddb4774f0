// How many of Kestrel's settles one process carries. ../bench runs it.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "leaseflow/client";

const IN_FLIGHT = Number(process.env.IN_FLIGHT ?? 1024);
const SECONDS_TIMED = Number(process.env.SECONDS_TIMED ?? 5);
const QUERIES = Boolean(process.env.QUERIES);
const WARM_UP_MS = 2000;

const below = (/** @type {number} */ count) => Math.floor(Math.random() * count);

function ride() {
  // About Zipf 1.0, over 600 cities.
  const city = `${Math.floor(601 ** Math.random()) - 1}`;
  const riders = Array.from({ length: below(10) ? 1 : 2 + below(3) }, () => `${below(200_000)}`);
  const [driver, promo] = [`${below(20_000)}`, below(2) ? city : undefined];
  return { id: randomUUID(), riders, driver, city, fare: 500 + below(2500), promo };
}

const client = new Client();
/** @type {number[]} */
const latenciesMs = [];
let isOver = false;
const callers = Array.from({ length: IN_FLIGHT }, async () => {
  while (!isOver) {
    const [args, start] = [QUERIES ? undefined : ride(), performance.now()];
    if (args) await client.run("settle", args, { id: args.id });
    else await client.run("balance", { rider: `${below(1000)}` });
    latenciesMs.push(performance.now() - start);
  }
});

await sleep(WARM_UP_MS);
const [warm, start, cpuBefore] = [latenciesMs.length, performance.now(), process.cpuUsage()];
await sleep(SECONDS_TIMED * 1000);
const [seconds, { user, system }] = [
  (performance.now() - start) / 1000,
  process.cpuUsage(cpuBefore),
];
const timed = Float64Array.from(latenciesMs.slice(warm)).sort();
isOver = true;
await Promise.all(callers);

const at = (/** @type {number} */ share) => timed[Math.floor(timed.length * share)].toFixed(1);
console.log(
  `${latenciesMs.length} committed: ${Math.round(timed.length / seconds)} a second,`,
  `p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, ${Math.round((user + system) / timed.length)} µs of CPU each`,
);

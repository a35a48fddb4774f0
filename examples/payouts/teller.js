// Takes each payout to the bank at BANK_URL, and records its answer. Run one or several.

import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "leaseflow/client";

const RETRY_MS = Number(process.env.RETRY_MS ?? 30_000);
const client = new Client();

/** @param {{ id: string, value: { name: string, driver: string, cents: number } }} event */
async function pay({ id, value: { name, driver, cents } }) {
  const answer = await fetch(`${process.env.BANK_URL}/transfers`, {
    method: "POST",
    headers: { "content-type": "application/json", "idempotency-key": name },
    body: JSON.stringify({ driver, cents }),
    signal: AbortSignal.timeout(10_000),
  });
  const { status } = /** @type {{ status?: string }} */ (await answer.json());
  // After anything else the bank may have paid, so the money must not be returned.
  if (status !== "paid" && status !== "declined") throw new Error(`${name} has no answer yet`);
  await client.run("finishPayout", { name, isPaid: status === "paid" });
  await client.ack("payouts", [id]);
}

/** An event that is not acknowledged comes again. @param {unknown} error */
const warn = (error) => console.error(`will try again: ${error}`);

for (;;) {
  try {
    const events = await client.receive("payouts", { leaseMs: RETRY_MS });
    await Promise.all(events.map((event) => pay(event).catch(warn)));
  } catch (error) {
    warn(error);
    await sleep(1000);
  }
}

// Pays every driver when a night's event comes. Run one or several.
//
// The event is acknowledged only once the job has ended. If this dies first, the event comes
// again, and the job's id keeps the drivers who were paid from being paid twice.

import { spawnSync } from "node:child_process";
import { Client } from "leaseflow/client";

const DAY_MS = 24 * 3_600_000;
const program = process.env.LEASEFLOW_BIN || "leaseflow";

for await (const { value } of new Client().events("nights", { max: 1, leaseMs: 10 * 60_000 })) {
  const job = ["--id", `payout-${value.night}`, "--args", JSON.stringify(value)];
  // For a cluster with an id window. The night's own midnight is the same on every repeat.
  const firstSent = ["--first-sent", String(value.night * DAY_MS)];
  const each = ["each", "earnings:", "--run", "payout", ...job, ...firstSent];
  const { status, error } = spawnSync(program, each, { stdio: "inherit" });
  // With 3 some runs aborted, which is final. They have been printed, and are paid another night.
  if (status !== 0 && status !== 3) throw error ?? new Error(`night ${value.night} is incomplete`);
  console.log(`night ${value.night} is paid`);
}

// The same as tally.go, through the TypeScript SDK.
import { setTimeout as sleep } from "node:timers/promises";
import { Client, RefusedError } from "../../../sdk/typescript/src/client.js";

const key = process.argv[2];
const [threads, seconds, calls] = process.argv.slice(3).map(Number);
const client = new Client({ timeoutMs: 1500 });
const end = Date.now() + 1000 * seconds;
const counts = { committed: 0, refused: 0, cancelled: 0 };

async function add() {
  try {
    await client.run("add", { key });
    return "committed";
  } catch (error) {
    if (error instanceof RefusedError) return "refused";
    const options = { firstSentMs: error.firstSentMs, timeoutMs: 60_000 };
    const { status } = await client.cancel(error.id, options);
    return status === "committed" ? "committed" : "cancelled";
  }
}

async function work() {
  for (let made = 0; made < calls || Date.now() < end; made++) {
    counts[await add()]++;
    await sleep(10);
  }
}

await Promise.all(Array.from({ length: threads }, work));
console.log(counts.committed, counts.refused, counts.cancelled);

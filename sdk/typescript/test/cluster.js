// A real cluster for one test file.

import { execFile } from "node:child_process";
import { randomInt } from "node:crypto";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const inClone = (/** @type {string} */ path) =>
  fileURLToPath(new URL(`../../../${path}`, import.meta.url));

export const CLONE = inClone("");
export const PROGRAM = (process.env.LEASEFLOW_BIN ||= inClone("target/release/leaseflow"));
export const WORKFLOWS = inClone("sdk/typescript/test/workflows.ts");
/** Only a test that is going to fail waits this long. */
export const PATIENCE_MS = 60_000;

const PORT_CHOICES_MAX = 5;

/** The first of a few ports that are probably free, below those that the system hands out. */
export const somePort = () => 27_000 + 20 * randomInt(50);

/** Runs the program, and gives what it printed. @param {string[]} args */
export async function leaseflow(...args) {
  return (await promisify(execFile)(PROGRAM, args)).stdout;
}

/** Three workers and three store nodes, which serve workflows.ts. */
export async function startCluster() {
  const folder = await mkdtemp(join(tmpdir(), "leaseflow-"));
  const dir = await bringUp(folder);
  /** @type {{ role: string, url: string, pid: number }[]} */
  const nodes = JSON.parse(await readFile(join(dir, "cluster.json"), "utf8")).nodes;
  const workers = nodes.filter((node) => node.role === "worker");
  await leaseflow("deploy", WORKFLOWS, "--url", workers[0].url);
  return {
    workers,
    stores: nodes.filter((node) => node.role === "store"),
    urls: workers.map((worker) => worker.url),
    async stop() {
      await leaseflow("cluster", "down", "--dir", dir);
      await rm(folder, { recursive: true });
    },
  };
}

/** @param {string} folder */
async function bringUp(folder) {
  for (let choice = 1; ; choice++) {
    const [dir, port] = [join(folder, String(choice)), String(somePort())];
    try {
      await leaseflow("cluster", "up", "--dir", dir, "--workers", "3", "--base-port", port);
      return dir;
    } catch (error) {
      if (choice === PORT_CHOICES_MAX || !String(error).includes("in use")) throw error;
    }
  }
}

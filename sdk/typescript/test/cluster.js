// A real cluster for one test file. The files run one at a time, so ports found free stay so.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const inClone = (/** @type {string} */ path) =>
  fileURLToPath(new URL(`../../../${path}`, import.meta.url));

export const CLONE = inClone("");
export const PROGRAM = (process.env.LEASEFLOW_BIN ||= inClone("target/release/leaseflow"));
export const WORKFLOWS = inClone("sdk/typescript/test/workflows.ts");
/** Only a test that is going to fail waits this long. */
export const PATIENCE_MS = 60_000;

const BLOCK_PORTS = 20;

/** The first of enough free ports for a cluster, below those that the system hands out. */
export async function freePorts() {
  for (let first = 27_000; first < 28_000; first += BLOCK_PORTS) {
    const block = Array.from({ length: BLOCK_PORTS }, (_, offset) => isFree(first + offset));
    if ((await Promise.all(block)).every(Boolean)) return String(first);
  }
  throw new Error("the ports from 27000 to 27999 are in use");
}

/** @param {number} port */
function isFree(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

/** @param {() => Promise<any>} look */
export async function eventually(look) {
  for (; ; await sleep(20)) {
    const found = await look();
    if (found) return found;
  }
}

/** Runs the program, and gives what it printed. @param {string[]} args */
export async function leaseflow(...args) {
  return (await promisify(execFile)(PROGRAM, args)).stdout;
}

/** Three workers and three store nodes, which serve workflows.ts unless `isEmpty`. */
export async function startCluster({
  isSecured = false,
  isEmpty = false,
  flags = /** @type {string[]} */ ([]),
} = {}) {
  const dir = await mkdtemp(join(tmpdir(), "leaseflow-"));
  await leaseflow(
    "cluster",
    "up",
    "--dir",
    dir,
    "--workers",
    "3",
    "--base-port",
    await freePorts(),
    ...(isSecured ? ["--tls"] : []),
    ...flags,
  );
  /** @type {{ role: string, url: string, pid: number }[]} */
  const nodes = JSON.parse(await readFile(join(dir, "cluster.json"), "utf8")).nodes;
  const workers = nodes.filter((node) => node.role === "worker");
  const identity = isSecured ? ["--tls-dir", join(dir, "certs/nodes/operator")] : [];
  /** @param {string[]} args */
  const operate = (...args) => leaseflow(...args, "--url", workers[0].url, ...identity);
  if (!isEmpty) await operate("deploy", WORKFLOWS);
  return {
    dir,
    operate,
    workers,
    stores: nodes.filter((node) => node.role === "store"),
    urls: workers.map((worker) => worker.url),
    async stop() {
      await leaseflow("cluster", "down", "--dir", dir);
      await rm(dir, { recursive: true });
    },
  };
}

/** `leaseflow dev`, once it serves `file`. @param {string} file */
export async function startDev(file) {
  const dir = await mkdtemp(join(tmpdir(), "leaseflow-"));
  const flags = ["--dir", join(dir, "dev"), "--listen", "127.0.0.1:0"];
  const dev = spawn(PROGRAM, ["dev", file, ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(dev, "exit");
  const patience = setTimeout(() => dev.kill(), PATIENCE_MS);
  let url = "";
  for await (const line of createInterface(dev.stdout)) {
    url ||= line.match(/http:[^,]+/)?.[0] ?? "";
    if (!line.startsWith("deployment")) continue;
    clearTimeout(patience);
    return {
      dir,
      url,
      /** @param {string[]} args */
      operate: (...args) => leaseflow(...args, "--url", url),
      async stop() {
        dev.kill();
        await ended;
        await rm(dir, { recursive: true });
      },
    };
  }
  throw new Error(`leaseflow dev did not serve ${file}`);
}

// The pages that a user reads, and how their examples are run.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { symlink } from "node:fs/promises";
import { dirname, join } from "node:path";
import { promisify } from "node:util";
import { CLONE, PATIENCE_MS, PROGRAM, startDev } from "../../sdk/typescript/test/cluster.js";

/** @param {string} folder */
export const pagesIn = (folder) =>
  readdirSync(join(CLONE, folder), { recursive: true, encoding: "utf8" })
    .filter((name) => name.endsWith(".md"))
    .map((name) => join(folder, name));

/** @param {string} folder each of whose folders has a README */
export const readmesIn = (folder) =>
  readdirSync(join(CLONE, folder), { withFileTypes: true })
    .filter((entry) => entry.isDirectory())
    .map(({ name }) => join(folder, name, "README.md"));

export const MANUAL = ["README.md", ...pagesIn("docs"), ...["sdk", "examples"].flatMap(readmesIn)];

/** @param {string} page */
export const read = (page) => readFileSync(join(CLONE, page), "utf8");

/** The text of each of a page's fenced blocks in a language. @param {string} page @param {string} language */
export function blocks(page, language) {
  const fenced = [...read(page).matchAll(/^ *```(\w*).*\n([^]*?)^ *```$/gm)];
  return fenced.filter((block) => block[1] === language).map((block) => block[2]);
}

/** The first such block that has `text`. @param {string} page @param {string} language @param {string} text */
export const block = (page, language, text) =>
  blocks(page, language).find((code) => code.includes(text)) ??
  assert.fail(`${page} has no block with ${text}`);

/**
 * `leaseflow dev` with a module, and a shell beside it, in a folder that looks like the clone.
 * @param {import("node:test").TestContext} t @param {string} file
 */
export async function openTerminal(t, file) {
  const dev = await startDev(join(CLONE, file));
  t.after(dev.stop);
  for (const name of ["examples", "node_modules"]) {
    await symlink(join(CLONE, name), join(dev.dir, name));
  }
  // With this, the examples' own tests would report to this runner, and never fail.
  const { NODE_TEST_CONTEXT, ...inherited } = process.env;
  const PATH = `${dirname(PROGRAM)}:${inherited.PATH}`;
  const env = { ...inherited, PATH, LEASEFLOW_URL: dev.url };
  const prelude = `set -euo pipefail; trap 'kill $(jobs -p) 2>/dev/null || true' EXIT`;
  return {
    ...dev,
    /** Gives what a script prints. Each of its commands must succeed. @param {string} script */
    async paste(script) {
      const options = { cwd: dev.dir, env, timeout: 3 * PATIENCE_MS };
      const running = promisify(execFile)("bash", ["-c", `${prelude}\n${script}`], options);
      return (await running.catch((error) => assert.fail(error.stdout + error.message))).stdout;
    },
  };
}

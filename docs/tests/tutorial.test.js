// Follows ../tutorial.md in one shell, as a reader would. Only the ports are changed.
//
// A `sh` block must succeed. A `console` block must also print what it shows. A block
// of code says which file it is to `create`, or to `append` to.
//
// `make dist-test` sets LEASEFLOW_BIN and PYTHON_SDK to what each package installed.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import test from "node:test";
import { promisify } from "node:util";
import { CLONE, PROGRAM, freePorts } from "../../sdk/typescript/test/cluster.js";

const PRELUDE = `
set -eu
export npm_config_prefer_offline=true npm_config_audit=false
trap 'kill $(jobs -p) 2>/dev/null || true; leaseflow cluster down &>/dev/null || true' EXIT
await_dev() {
  for _ in {1..600}; do grep -q "$1" "$PROJECTS/dev.log" && return; sleep 0.1; done
  echo "dev never said $1: $(cat "$PROJECTS/dev.log")" >&2; exit 1
}
expect() {
  local printed; printed=$(eval "$1")
  [[ $printed == "$2" ]] || { echo "$1 printed: $printed" >&2; exit 1; }
}`;

const quote = (/** @type {string} */ text) => `'${text.replaceAll("'", `'\\''`)}'`;

/** @param {string} info what follows the block's opening fence @param {string} text */
function toShell(info, text) {
  const [language, verb, file] = info.split(" ");
  if (language === "sh") {
    return text
      .replace(
        /^(leaseflow dev .*) &$/m,
        '$1 --listen 127.0.0.1:$PORT &>"$PROJECTS/dev.log" &\nawait_dev "deployment 1"',
      )
      .replace(/^leaseflow cluster up/m, 'await_dev "2 payers have paid"\n$& --base-port $PORT');
  }
  if (language === "console") {
    const steps = [...text.matchAll(/^\$ (.*)\n((?:[^$].*\n)*)/gm)];
    return steps
      .map(([, command, shown]) => `expect ${quote(command)} ${quote(shown.trimEnd())}`)
      .join("\n");
  }
  assert.ok(["create", "append"].includes(verb), `nothing says where this goes:\n${text}`);
  const writing = `printf %s ${quote(text)} >> ${file}`;
  return file === "workflows.ts" ? `${writing}\nawait_dev "deployment 2"` : writing;
}

test("the tutorial works as it is written", async (t) => {
  const page = await readFile(join(CLONE, "docs/tutorial.md"), "utf8");
  const blocks = [...page.matchAll(/^```(.+)\n([^]*?)^```$/gm)];
  const script = [PRELUDE, ...blocks.map(([, info, text]) => toShell(info, text)), "echo finished"];
  const PROJECTS = await mkdtemp(join(tmpdir(), "leaseflow-"));
  t.after(() => rm(PROJECTS, { recursive: true }));

  const PORT = await freePorts();
  // With the first of these, the project's own tests would report to this runner, and never fail.
  const { NODE_TEST_CONTEXT, LEASEFLOW_BIN, ...inherited } = process.env;
  const env = {
    PYTHON_SDK: join(CLONE, "sdk/python"),
    ...inherited,
    PATH: `${dirname(PROGRAM)}:${inherited.PATH}`,
    LEASEFLOW_URL: `http://127.0.0.1:${PORT}`,
    PROJECTS,
    PORT,
  };
  const following = promisify(execFile)("bash", ["-c", script.join("\n")], { cwd: PROJECTS, env });
  const { stdout } = await following.catch((error) => assert.fail(error.stdout + error.stderr));
  assert.match(stdout, /nobody pays unless everybody can[^]*finished/);
});

// Follows ../guides/from-postgresql.md. A local cluster on PostgreSQL provides the server.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { chmod, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import test from "node:test";
import { promisify } from "node:util";
import { CLONE, PROGRAM, freePorts, leaseflow } from "../../sdk/typescript/test/cluster.js";

const run = promisify(execFile);
const NAME = 'Zoë "Z"\n\\n';
const ROWS = `
  insert into wallets values ('ann', '${NAME}', 19.99, 9007199254740993);
  insert into rides values ('r-1', 'ann', '1970-01-01 01:00:01.5+01', 250);`;

test("rows are loaded as the page says, and unchanged", async (t) => {
  const page = await readFile(join(CLONE, "docs/guides/from-postgresql.md"), "utf8");
  const [[, tables], [, query], [, script]] = page.matchAll(/^```\w+\n([^]*?)^```$/gm);
  const dir = await mkdtemp(join(tmpdir(), "leaseflow-"));
  await chmod(dir, 0o755); // Under root, the servers run as nobody.
  const shape = ["--postgres", "1", "--workers", "1", "--base-port", await freePorts()];
  await leaseflow("cluster", "up", "--dir", dir, ...shape);
  t.after(async () => {
    await leaseflow("cluster", "down", "--dir", dir);
    await rm(dir, { recursive: true });
  });
  /** @type {{ url: string }[]} */
  const nodes = JSON.parse(await readFile(join(dir, "cluster.json"), "utf8")).nodes;
  const [LEASEFLOW_URL, DATABASE] = ["http", "postgres"].map(
    (scheme) => nodes.find(({ url }) => url.startsWith(scheme))?.url ?? assert.fail(scheme),
  );
  await run("psql", [DATABASE, "-Xc", tables + ROWS]);
  await writeFile(join(dir, "keys.sql"), query);

  const PATH = `${dirname(PROGRAM)}:${process.env.PATH}`;
  const env = { ...process.env, PATH, DATABASE, LEASEFLOW_URL };
  const { stdout } = await run("bash", ["-euc", script], { cwd: dir, env });
  assert.match(stdout, /^2\n2\n$/m);
  const lines = (await leaseflow("export", "--url", LEASEFLOW_URL)).trim().split("\n").sort();
  assert.deepEqual(
    lines.map((line) => JSON.parse(line)),
    [
      { key: "rides:ann", sortKey: [1500, "r-1"], value: { cents: 250 } },
      { key: "wallet:ann", value: { name: NAME, cents: 1999, card: "9007199254740993" } },
    ],
  );
});

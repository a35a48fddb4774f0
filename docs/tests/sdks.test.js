// Runs the code in the TypeScript and Go SDKs' READMEs, and the reference's `curl` commands.
// Only addresses are changed. Python's is run by its own tests.

import assert from "node:assert/strict";
import { copyFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import { CLONE } from "../../sdk/typescript/test/cluster.js";
import { block, openTerminal } from "./pages.js";

const BANK = "crates/cli/src/init/project/workflows.ts";

/** Ann has 1,000 cents, Di has earned 900, and an email is waiting. @param {import("node:test").TestContext} t */
async function openBank(t) {
  const terminal = await openTerminal(t, "docs/tests/workflows.ts");
  await terminal.operate("run", "deposit", '{"to": "ann", "cents": 1000}');
  await terminal.operate("run", "ride", '{"rider": "ann", "driver": "di", "cents": 900}');
  await terminal.operate("run", "topUp", '{"rider": "cy", "cents": 7}');
  const aim = (/** @type {string} */ code) => code.replace(/https?:\/\/[\d.]+:7400/g, terminal.url);
  /** @param {string} name @param {string} code */
  const save = (name, code) => writeFile(join(terminal.dir, name), aim(code));
  return { ...terminal, aim, save };
}

describe("the clients' examples", { concurrency: true }, () => {
  it("TypeScript", async (t) => {
    const { dir, operate, paste, save } = await openBank(t);
    const page = "sdk/typescript/README.md";
    const { default: ts } = await import("typescript");
    const compilerOptions = { module: ts.ModuleKind.ESNext, target: ts.ScriptTarget.ESNext };
    /** The payment, and then a loop until it has something to show. @param {string} loop */
    const run = async (loop) => {
      const code = `${block(page, "ts", "new Client")}
        const show = (first) => { console.log(JSON.stringify(first)); process.exit(); };
        const [send, stage, commit] = [show, show, () => {}];
        const [signal, cursor] = [new AbortController().signal, process.argv[2]];
        ${block(page, "ts", loop)}`;
      await save("app.mjs", ts.transpileModule(code, { compilerOptions }).outputText);
      return JSON.parse(await paste('node app.mjs "$(cat cursor)"'));
    };
    await operate("archive", "start", `file://${dir}/archive`);
    await operate("export", "--cursor-file", join(dir, "cursor"));
    assert.match(JSON.stringify(await run("client.changes")), /"wallet:bo","value":{"cents":250}/);
    assert.equal(await run("client.watch"), 900);
    assert.deepEqual(await run("client.events"), { rider: "cy", cents: 7 });
    assert.equal(await operate("get", "wallet:ann"), '{"cents":750}\n');

    await copyFile(join(CLONE, BANK), join(dir, "workflows.ts"));
    await save("bank.test.mjs", block(page, "js", "Testbed"));
    assert.match(await paste("node --test bank.test.mjs"), /pass 1/);
  });

  it("Go", async (t) => {
    const { paste, save } = await openBank(t);
    const page = "sdk/go/README.md";
    await save(
      "main.go",
      `package main
      import ("context"; "encoding/json"; "errors"; "fmt"; "leaseflow")
      func show(value json.RawMessage) error { return errors.New(string(value)) }
      func send(_ context.Context, value json.RawMessage, _ string) error { return show(value) }
      func main() {
        ctx := context.Background()
        ${block(page, "go", "leaseflow.New")} fmt.Println(paid.Left, err)
        { ${block(page, "go", "client.Watch")} fmt.Println(err) }
        { ${block(page, "go", "client.Consume")} fmt.Println(err) }
      }`,
    );
    const install = block(page, "sh", "go get").replace("PATH-TO-THE-CLONE/", CLONE);
    const printed = await paste(`go mod init app\n${install}go run main.go`);
    assert.equal(printed, '750 <nil>\n900\n{"rider":"cy","cents":7}\n');
  });

  it("curl", async (t) => {
    const { aim, paste } = await openBank(t);
    for (const page of ["docs/reference/api.md", "docs/reference/watches.md"]) {
      const printed = await paste(aim(block(page, "sh", "curl")));
      const shown = block(page, "json", "committed").trim();
      assert.equal(printed.split('"digest"')[0], shown.split('"digest"')[0]);
    }
  });
});

// The dashboard in a real browser, on a real cluster. The last tests break that cluster.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { rmSync, writeFileSync } from "node:fs";
import test from "node:test";
import axe from "axe-core";
import {
  PATIENCE_MS,
  WORKFLOWS,
  eventually,
  leaseflow,
  startCluster,
} from "../../sdk/typescript/test/cluster.js";
import { browser, cluster, go, home, others, pageTest, press, run, see, seeRow } from "./page.js";

const MARKUP = `<img src=x onerror=alert(1)>"/?#%`;

pageTest(
  "it adds up what enters at other workers, by workflow and code",
  "workflows",
  async (page) => {
    for (const url of cluster.urls) await run(url, "decline", { key: "declined" });
    await run(others[0], "misbehave", "throw");
    await seeRow(page, "decline", "declined × 3");
    await see(page, "Latest aborts", "not today");
    await see(page, "Latest aborts", /misbehave.*exception.*the step/s);
  },
);

pageTest(
  "a failure shows its id and stack, and the backlog counts it",
  "failures",
  async (page) => {
    await assert.rejects(cluster.operate("run", "misbehave", '"throw"', "--id", "ride-7"));
    await seeRow(page, "misbehave", "ride-7", /the step.*at run \(workflows.ts:\d+\)/s);
    await see(page, "Latest failures", "Dead letters: about 1");
    await go(page, "Workflows");
    await seeRow(page, "leaseflow.dead-letters", "1");
  },
);

pageTest("it shows live rates and waits, and a hot key at its holder", "", async (page) => {
  let isWatching = true;
  const load = Array.from({ length: 16 }, async () => {
    while (isWatching) await run(others[1], "increment", { keys: [`hot ${MARKUP}`] });
  });
  try {
    await see(page, "Commits", /^Commits[1-9]/);
    await see(page, "Slowest 1% wait", /median \d/);
    await page.locator(".chart path.violet[d*='L']").waitFor({ state: "attached" });
    await go(page, "Leases");
    await seeRow(page, `hot ${MARKUP}`, "worker-2", "it became hot here");
    assert.match(await leaseflow("status", "--url", home), /hot <img.* at worker-2 .*became hot/);
    const metrics = await (await fetch(`${others[1]}/metrics`)).text();
    assert.ok(metrics.includes(`per_second{key=${JSON.stringify(`hot ${MARKUP}`)},reason=`));
    await page.getByRole("link", { name: `hot ${MARKUP}` }).click();
    await see(page, "Value", "held by worker-2");
  } finally {
    isWatching = false;
    await Promise.all(load);
  }
});

test("queries count as reads, and not as commits", { timeout: PATIENCE_MS }, () =>
  eventually(async () => {
    await run(home, "look", []);
    const { traffic, workflows } = await (await fetch(`${home}/v1/overview`)).json();
    const isQueried = workflows.some((it) => it.name === "look" && it.committed_per_second > 0);
    return isQueried && traffic.per_second.read > 0 && !traffic.per_second.committed;
  }),
);

pageTest("keys are listed in pages, and shown as text", "keys", async (page) => {
  for (const batch of ["a", "b", "c"]) {
    const keys = Array.from({ length: 40 }, (_, index) => `list:${batch}${index}`);
    await run(home, "increment", { keys });
  }
  await run(home, "put", { key: `list:z${MARKUP}`, value: { [MARKUP]: [MARKUP, {}, "a:"] } });
  await page.getByLabel("Prefix").fill("list:");
  await press(page, "List");
  await press(page, "Show more");
  await press(page, `list:z${MARKUP}`);
  const shown = await page.locator("pre").textContent();
  assert.equal(shown, JSON.stringify({ [MARKUP]: [MARKUP, {}, "a:"] }, null, 2));
  assert.equal(await page.getByRole("listitem").count(), 121);
});

pageTest(
  "a run whose answer is lost takes effect once, and can be looked up",
  "run",
  async (page) => {
    await page.getByLabel("Workflow").selectOption("increment");
    await page.getByLabel("Arguments").fill('{"keys": ["by hand"]}');
    const loseAnswer = async (route) => (await route.fetch(), route.abort());
    await page.route("**/v1/workflows/*", loseAnswer, { times: 1 });
    await press(page, "Run");
    await see(page, "Answer", "It may have committed");
    await press(page, "Run");
    await see(page, "Answer", /replayed.*\[\s+1\s+\]/s);
    await press(page, "Use a new id");
    await press(page, "Run");
    await see(page, "Answer", /\[\s+2\s+\]/);

    await page.getByRole("region", { name: "Answer" }).getByRole("link").click();
    await see(page, "Outcome", /committed.*\[\s+2\s+\]/s);
    await page.getByLabel("Id").fill("never/sent");
    await press(page, "Look up");
    await see(page, "Outcome", "No outcome is kept");
  },
);

pageTest("a collection is shown in pages, and a query can read it", "keys", async (page) => {
  await run(home, "file", { key: "filed", count: 30 });
  await run(home, "calls", [["sorted.put", "filed", [MARKUP], MARKUP]]);
  await page.getByLabel("Prefix").fill("filed");
  await press(page, "List");
  await press(page, "filed");
  await seeRow(page, "[19]", '{"number":19}');
  await press(page, "Show more entries");
  await seeRow(page, JSON.stringify([MARKUP]));

  await go(page, "Run");
  await page.getByLabel("Workflow").selectOption({ label: "look (query)" });
  await page.getByLabel("Arguments").fill('[["sorted.get", "filed", [29]]]');
  await press(page, "Run");
  await see(page, "Answer", /"number": 29.*A query stores nothing/s);
});

pageTest("a key's history has its values and aborts, as text", "keys", async (page) => {
  const key = `told ${MARKUP}`;
  await run(home, "put", { key, value: 1 });
  await page.getByLabel("Prefix").fill("told");
  await press(page, "List");
  await press(page, key);
  await press(page, "History");
  await see(page, "Value", "the archive is off");
  await cluster.operate("archive", "start", `file://${cluster.dir}/archive`);
  try {
    await run(home, "put", { key, value: MARKUP });
    await assert.rejects(
      cluster.operate("run", "regret", JSON.stringify([["get", key]]), "--id=told-no"),
    );
    await press(page, "Show");
    await seeRow(page, "put", `1→${JSON.stringify(MARKUP)}`);
    await seeRow(page, "regret", "told-no", "aborted", "regretted");
  } finally {
    await cluster.operate("archive", "stop");
  }
});

pageTest("a name that a browser or a proxy would tidy is shown as itself", "keys", async (page) => {
  await run(home, "put", { key: "..", value: "two dots" });
  await run(home, "put", { key: ".//a", value: "two slashes" });
  const tidy = (route) => route.continue({ url: route.request().url().replace("%2F%2F", "/") });
  await page.route("**/v1/keys/*", tidy);
  await page.getByLabel("Prefix").fill(".");
  await press(page, "List");
  await press(page, ".//a");
  await see(page, "Value", "two slashes");
  await press(page, "..");
  await see(page, "Value", "two dots");
});

pageTest("a listing outlasts a page that fails, and a reload", "keys", async (page) => {
  await page.getByLabel("Prefix").fill("list:");
  await press(page, "List");
  await see(page, "Names", "list:a0");
  await page.route("**/v1/keys?*start=list*", (route) => route.abort(), { times: 1 });
  await press(page, "Show more");
  await see(page, "Names", "does not answer");
  await press(page, "Show more");
  await press(page, "list:c9");
  await page.reload();
  await see(page, "Value", "list:c9");
  assert.equal(await page.getByLabel("Prefix").inputValue(), "list:");
});

pageTest("any address opens a page, and a pasted id may have spaces", "\\", async (page) => {
  await see(page, "Commits", "/s");
  await go(page, "Outcomes");
  await page.getByLabel("Id").fill(" ride-7 ");
  await press(page, "Look up");
  await see(page, "Outcome", "aborted");
});

pageTest("figures that are late do not pass for live", "", async (page) => {
  await see(page, "Commits", "/s");
  await page.route("**/v1/overview", () => {});
  await page.getByText("has not answered yet").waitFor();
});

pageTest("another API's 404 does not pass for an absent outcome", "outcomes", async (page) => {
  const json = { code: "not_found", message: "endpoint not found" };
  await page.route("**/v1/outcomes/*", (route) => route.fulfill({ status: 404, json }));
  await page.getByLabel("Id").fill("paid");
  await press(page, "Look up");
  await see(page, "Outcome", "endpoint not found");
});

pageTest("a deployment can be rolled back to", "", async (page) => {
  await leaseflow("deploy", WORKFLOWS, "-m", "once more", "--url", home);
  await go(page, "Deployments");
  await seeRow(page, "Deployment 2", "once more", "current");
  page.once("dialog", (question) => question.accept());
  await press(page, "Roll back");
  await seeRow(page, "Deployment 3", "current");
});

pageTest("a trial shows old code beside new, and can be stopped", "", async (page) => {
  const file = `${cluster.dir}/tried.ts`;
  const changed = `export const decline = workflow({ run: () => abort(${JSON.stringify(MARKUP)}) })`;
  const imports = `import { abort, workflow } from "leaseflow"`;
  writeFileSync(file, `${imports}; export * from ${JSON.stringify(WORKFLOWS)}; ${changed}`);
  await leaseflow("deploy", file, "--trial=100", "--compare", "--url", home);
  await run(home, "decline", { key: "declined" });
  await eventually(async () => /differed/.test(await leaseflow("trial", "status", "--url", home)));
  await go(page, "Deployments");
  await see(page, "Trial", "0 failures and 1 difference");
  await seeRow(page, "decline", "outcome", "aborted: declined", MARKUP);
  page.once("dialog", (question) => question.accept());
  await press(page, "Stop");
  await seeRow(page, "Deployment 5", "trial 4 was stopped", "current");
});

test("with TLS it asks for a token until one is accepted, and sees every node", async (context) => {
  const secured = await startCluster({ isSecured: true });
  context.after(secured.stop);
  const token = await secured.operate("tokens", "create", "viewer", "--scopes", "monitor");
  await assert.rejects(secured.operate("run", "decline", '{"key": "k"}'), { code: 3 });
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  context.after(() => page.close());
  page.setDefaultTimeout(PATIENCE_MS);
  const enter = async (text) => {
    await page.getByLabel("Token", { exact: true }).fill(text.trim());
    await press(page, "Continue");
  };

  await page.goto(`${secured.urls[0]}/#/deployments`);
  await enter("wrong");
  await page.getByText("That token was refused").waitFor();
  await enter(token);
  await seeRow(page, "current");
  await page.reload();
  await go(page, "Nodes");
  for (const { name } of [...secured.workers, ...secured.stores]) await seeRow(page, name, "ready");
  await go(page, "Workflows");
  await seeRow(page, "decline", "declined × 1");
  await page.getByText("They need the read scope").waitFor();
  assert.doesNotMatch(await page.content(), /not today/);
  await go(page, "Run");
  await page.getByLabel("Workflow").selectOption("observe");
  await press(page, "Run");
  await see(page, "Answer", "forbidden");
  await press(page, "Forget token");
  await page.getByRole("dialog").waitFor();
});

pageTest("the theme follows the system's, unless it is switched", "", async (page) => {
  const ground = () => page.evaluate("getComputedStyle(document.body).backgroundColor");
  const light = await ground();
  await page.emulateMedia({ colorScheme: "dark" });
  assert.notEqual(await ground(), light);
  await press(page, "Switch theme");
  await page.reload();
  assert.equal(await ground(), light);
});

pageTest("every page has the contrast that WCAG AA asks for, in both themes", "", async (page) => {
  await page.evaluate(axe.source);
  for (const colorScheme of ["light", "dark"]) {
    await page.emulateMedia({ colorScheme });
    for (const link of await page.getByRole("navigation").getByRole("link").all()) {
      await link.click();
      await page.locator("#page .card").first().waitFor();
      const { violations } = await page.evaluate("axe.run({ runOnly: ['color-contrast'] })");
      const faint = violations.flatMap(({ nodes }) => nodes.map((node) => node.failureSummary));
      assert.deepEqual(faint, [], `${await page.title()}, ${colorScheme}`);
    }
  }
});

test("the browser itself refuses to parse a string as markup", async () => {
  const page = await browser.newPage();
  await page.goto(home);
  await assert.rejects(page.evaluate("document.body.innerHTML = '<b>'"), /TrustedHTML/);
});

pageTest("it shows a worker that has died, and whom the store waits for", "nodes", async (page) => {
  await page.getByText("All nodes ready").waitFor();
  process.kill(cluster.workers[2].pid, "SIGKILL");
  await seeRow(page, "worker-2", "gone within the last hour");

  // As after a power cut, from which store-2 does not return.
  cluster.stores.forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  for (const { name } of cluster.stores) await seeRow(page, name, "does not answer");
  for (const { command, marker_dir } of cluster.stores.slice(0, 2)) {
    rmSync(marker_dir, { recursive: true });
    spawn(command[0], command.slice(1), { stdio: "ignore" });
  }
  await page.getByText("The store is waiting for store-2.").waitFor();
  await seeRow(page, "store-2", "awaited");
});

pageTest("figures that are no longer live say so", "", async (page) => {
  await see(page, "Commits", "/s");
  process.kill(cluster.workers[0].pid, "SIGKILL");
  await page.getByText("These figures are not live").waitFor();
});

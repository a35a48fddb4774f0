// What must not make the dashboard act twice or mislead: double clicks, lost answers, stale pages
// and gateways. The last tests break the cluster.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { PATIENCE_MS, WORKFLOWS, eventually } from "../../sdk/typescript/test/cluster.js";
import { cluster, go, home, pageTest, press, run, see, seeRow } from "./page.js";

const RUNS = "**/v1/workflows/*";
const PAY = "run?workflow=increment";

const get = async (path) => {
  const headers = { "leaseflow-timeout-ms": String(PATIENCE_MS) };
  return (await fetch(`${home}/v1/${path}`, { headers })).json();
};
const balance = async (key) => (await get(`keys/${key}`)).value;
const loseAnswer = async (route) => (await route.fetch(), route.abort());
const seeHealth = (page, tone, hasText) => page.locator(`#health .${tone}`, { hasText }).waitFor();
/** It is amber if this machine's own disk is filling. */
const seeAllReady = (page) => page.locator("#health", { hasText: "All nodes ready" }).waitFor();
const seeWorkflows = (page) => page.locator("option").first().waitFor({ state: "attached" });

async function fillIn(page, key) {
  await seeWorkflows(page);
  await page.getByLabel("Arguments").fill(JSON.stringify({ keys: [key] }));
}

/** From now on, the page gets each overview as `change` leaves it. */
const changeOverviews = (page, change) =>
  page.route("**/v1/overview", async (route) => {
    const json = await get("overview");
    change(json);
    await route.fulfill({ json });
  });

pageTest("a second click or Enter pays once, however soon the answer came", PAY, async (page) => {
  const enter = () => page.getByLabel("Id").press("Enter");
  for (const [key, submit] of Object.entries({ click: () => press(page, "Run"), enter })) {
    await fillIn(page, key);
    await submit();
    await see(page, "Answer", "committed");
    await submit();
    await see(page, "Answer", "committed");
    assert.equal(await balance(key), 1);
    await see(page, "Answer", "replayed");
  }
  await page.getByRole("button", { name: "Use a new id" }).dblclick();
  await press(page, "Run");
  await see(page, "Answer", "committed");
  assert.equal(await balance("enter"), 2);
});

const RETURNS = {
  reload: async (page) => (await page.reload(), page),
  back: async (page) => {
    await go(page, "Keys");
    await page.getByLabel("Prefix").waitFor();
    await page.goBack();
    return page;
  },
  tab: async (page) => {
    const [other, url] = [await page.context().newPage(), page.url()];
    other.setDefaultTimeout(PATIENCE_MS);
    await other.goto(url);
    return other;
  },
};
for (const [key, comeBack] of Object.entries(RETURNS)) {
  pageTest(`an unknown outcome keeps its id: ${key}`, PAY, async (first) => {
    await fillIn(first, key);
    await first.route(RUNS, loseAnswer, { times: 1 });
    await press(first, "Run");
    await see(first, "Answer", "It may have committed");
    const id = await first.getByLabel("Id").inputValue();

    const page = await comeBack(first);
    await fillIn(page, key);
    assert.equal(await page.getByLabel("Id").inputValue(), id);
    await page.getByText(`may have committed, as ${id}`).waitFor();
    await page.getByLabel("Id").clear();
    await press(page, "Run");
    await see(page, "Answer", "replayed");
    assert.equal(await balance(key), 1);
    assert.equal(await page.getByText("may have committed").count(), 0);
  });
}

const DETOURS = {
  ...RETURNS,
  query: async (page) => {
    await page.getByLabel("Workflow").selectOption("look");
    await page.getByLabel("Arguments").fill("[]");
    await press(page, "Run");
    await see(page, "Answer", "A query stores nothing");
    await page.getByLabel("Workflow").selectOption("increment");
    return page;
  },
  payment: async (page) => {
    await fillIn(page, "in between");
    await press(page, "Run");
    await see(page, "Answer", "committed");
    return page;
  },
};
for (const [name, comeBack] of Object.entries(DETOURS)) {
  pageTest(`a run whose outcome was seen keeps its id: ${name}`, PAY, async (first) => {
    const key = `seen:${name}`;
    await fillIn(first, key);
    await press(first, "Run");
    await see(first, "Answer", "committed");

    const page = await comeBack(first);
    await fillIn(page, key);
    await press(page, "Run");
    await see(page, "Answer", "committed");
    assert.equal(await balance(key), 1);
    await see(page, "Answer", "replayed");
  });
}

pageTest("another request does not take the id of an unknown outcome", PAY, async (page) => {
  const pay = async (args, id, answer) => {
    await page.getByLabel("Arguments").fill(args);
    await page.getByLabel("Id").fill(id);
    await press(page, "Run");
    await see(page, "Answer", answer);
  };
  await seeWorkflows(page);
  await page.route(RUNS, loseAnswer, { times: 1 });
  await pay('{"keys":["first"]}', "", "It may have committed");
  const id = await page.getByLabel("Id").inputValue();
  await pay('{"keys":["second"]}', id, /Nothing was sent|id_reused/);
  assert.match(await page.evaluate(() => Object.values(localStorage).join()), /"first\\"/);
  await pay('{"keys":["second"]}', "", "Use a new id");
  await pay('{ "keys": ["first"] }\n', "", "replayed");
  await pay('{"keys":["third"]}', id, "id_reused");
  await pay('{"keys":["third"]}', "", "Use a new id");
  assert.deepEqual(await Promise.all(["first", "second", "third"].map(balance)), [1, 1, 1]);
});

pageTest(
  "a request keeps its id, whichever id the page has left in the form",
  PAY,
  async (page) => {
    const pay = async (args, answer) => {
      await page.getByLabel("Arguments").fill(args);
      await press(page, "Run");
      await see(page, "Answer", answer);
    };
    await seeWorkflows(page);
    await pay('{"keys": ["typo"], "cents": 100}', "Use a new id");
    await pay('{"keys": ["typo"],}', "bad_request");
    await pay('{"keys": ["typo"], "cents": 100}', "replayed");
    await page.route(RUNS, loseAnswer, { times: 1 });
    await pay(
      '{"keys": ["forgotten"]}',
      /It may have committed.*type its id there: \w+, first sent at/s,
    );
    page.once("dialog", (question) => question.accept());
    await press(page, "Forget");
    await pay('{"cents": 1e2, "keys": ["typ\\u006f"]}', "replayed");
    assert.equal(await balance("typo"), 1);
  },
);

pageTest(
  "a run in doubt is not disowned by a refusal, nor sent to another cluster",
  PAY,
  async (page) => {
    await fillIn(page, "doubted");
    await page.route(RUNS, loseAnswer, { times: 1 });
    await press(page, "Run");
    await see(page, "Answer", "It may have committed");
    await page.evaluate(() => {
      const item = Object.keys(localStorage).find((it) => it.startsWith("leaseflow-run:"));
      localStorage[item] = localStorage[item].replace(/"cluster":"/, "$&another");
    });
    await press(page, "Run");
    await see(page, "Answer", /It may have committed.*the call is for another/s);
  },
);

pageTest(
  "no run is sent through a gateway that removes both copies of a name",
  PAY,
  async (page) => {
    await fillIn(page, "stripped");
    await page.route("**/v1/**", async (route) => {
      const { method, url } = { method: route.request().method(), url: route.request().url() };
      const response = await page.request.fetch(url, {
        method,
        data: route.request().postData() ?? undefined,
      });
      await route.fulfill({ response });
    });
    await page.getByText("a proxy removes both").waitFor();
    await press(page, "Run");
    await see(page, "Answer", /refused.*a proxy removes both/s);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    assert.equal(await balance("stripped"), undefined);
  },
);

pageTest("an answer that comes once the page is left settles nothing", PAY, async (page) => {
  await fillIn(page, "unseen");
  let hold;
  const held = new Promise((resolve) => (hold = resolve));
  await page.route(RUNS, (route) => (hold ? hold(route) : route.continue()));
  await press(page, "Run");
  const route = await held;
  hold = undefined;
  await go(page, "Outcomes");
  await see(page, "Outcome", "Look up");
  const [response] = await Promise.all([page.waitForResponse(RUNS), route.continue()]);
  await response.finished();
  await page.goBack();
  await fillIn(page, "unseen");
  await press(page, "Run");
  await see(page, "Answer", "committed");
  assert.equal(await balance("unseen"), 1);
});

pageTest("a gateway's own answer to a run is an unknown outcome", PAY, async (page) => {
  await fillIn(page, "gateway");
  const answers = [
    [502, { message: "Bad gateway" }],
    [502, { status: "refused", code: "upstream", message: "connection refused" }],
    [200, { status: "ok" }],
    [409, { error: "conflict" }],
    [401, { message: "session expired" }],
    [504, null],
  ];
  let answer;
  await page.route(RUNS, async (route) => {
    const response = await route.fetch();
    await route.fulfill(answer ?? { response });
  });
  for (const [status, json] of answers) {
    answer = { status, body: JSON.stringify(json) };
    await press(page, "Run");
    const id = await page.getByLabel("Id").inputValue();
    await see(page, "Answer", new RegExp(`It may have committed.*${status}.*id ${id}$`, "s"));
  }
  answer = undefined;
  await press(page, "Run");
  await see(page, "Answer", "replayed");
  assert.equal(await balance("gateway"), 1);
});

pageTest("a gateway's own 200 stops no page", "", async (page) => {
  await page.route("**/v1/**", (route) => route.fulfill({ json: { note: "down for repairs" } }));
  await seeHealth(page, "bad", "Not live");
  for (const name of ["Deployments", "Keys", "Run"]) {
    await go(page, name);
    await page.getByRole("heading", { name, level: 1 }).waitFor();
    await page.locator("#page").getByText("down for repairs").waitFor();
  }
  await page.unrouteAll({ behavior: "wait" });
  await seeAllReady(page);
});

pageTest("a gateway that drops Leaseflow-Target changes no name unnoticed", "", async (page) => {
  await page.route("**/v1/keys/ann", async (route) => {
    const headers = { accept: await route.request().headerValue("accept") };
    await route.fulfill({ response: await page.request.get(`${home}/v1/keys/bo`, { headers }) });
  });
  await page.goto(`${home}/#/keys?key=ann`);
  await page.getByText("a proxy has changed /v1/keys/ann into /v1/keys/bo").waitFor();
});

pageTest("a missing workflow is not replaced by another", "run?workflow=missing", async (page) => {
  await seeWorkflows(page);
  assert.equal(await page.getByLabel("Workflow").inputValue(), "");
  await page.getByText("No workflow called missing is deployed").waitFor();
});

pageTest("a rollback replaces no deploy that the page has not shown", "", async (page) => {
  await cluster.operate("deploy", WORKFLOWS);
  await go(page, "Deployments");
  await seeRow(page, "Deployment 2", "current");
  await cluster.operate("deploy", WORKFLOWS, "-m", "the fix");
  page.once("dialog", (question) => question.accept());
  await press(page, "Roll back");
  await seeRow(page, "Deployment 3", "the fix");
  assert.equal((await get("deployments")).deployments[0].id, 3);
  await page.getByText("refused: another deployment was made meanwhile").waitFor();
});

pageTest("a rollback names the workflows that it would remove, and asks", "", async (page) => {
  const more = join(cluster.dir, "more.ts");
  const source = `import { workflow } from "leaseflow"; export * from ${JSON.stringify(WORKFLOWS)};
    export const giveBack = workflow({ run: () => 1 });`;
  await writeFile(more, source);
  await cluster.operate("deploy", more);
  await go(page, "Deployments");
  let isAgreed = false;
  page.on("dialog", (question) =>
    isAgreed || !question.message().includes("lacks giveBack")
      ? question.accept()
      : question.dismiss(),
  );
  const rollBack = () => page.getByRole("button", { name: "Roll back" }).first().click();
  await rollBack();
  await page.getByText("Nothing was rolled back").waitFor();
  assert.ok((await get("status")).workflows.includes("giveBack"));
  isAgreed = true;
  await rollBack();
  await page.getByText("Every worker serves the code").waitFor();
  assert.ok(!(await get("status")).workflows.includes("giveBack"));
});

pageTest("a question about a trial has what is true as it is asked", "", async (page) => {
  const tried = join(cluster.dir, "tried.ts");
  const source = `import { abort, workflow } from "leaseflow"; export * from ${JSON.stringify(WORKFLOWS)};
    export const decline = workflow({ run: () => abort("otherwise") });`;
  await writeFile(tried, source);
  await cluster.operate("deploy", tried, "--trial=100", "--compare");
  await go(page, "Deployments");
  await see(page, "Trial", "0 differences");
  const ask = async (button) => {
    const asked = page
      .waitForEvent("dialog")
      .then(async (it) => (await it.dismiss(), it.message()));
    await page.getByRole("button", { name: button }).first().click();
    return asked;
  };
  await run(home, "decline", { key: "declined" });
  await eventually(async () => /differed/.test(await cluster.operate("trial", "status")));
  assert.match(await ask("Promote"), /0 failures and 1 difference/);
  assert.match(await ask("Roll back"), /That stops trial \d+/);
  await see(page, "Trial", "1 difference");
  await cluster.operate("trial", "stop");
  await page.getByRole("button", { name: "Promote" }).waitFor({ state: "detached" });
});

pageTest("a deploy is no alarm, unless a worker stays behind", "keys", async (page) => {
  let nowMs = 0;
  await changeOverviews(page, (overview) => {
    overview.gathered_unix_ms = nowMs;
    overview.deployment += 1;
    const { vitals } = overview.workers[0];
    if (vitals) vitals.reason_not_ready = "loading the current deployment";
  });
  await page.reload();
  await seeHealth(page, "plain", "Deploying");
  nowMs += 60_000;
  await seeHealth(page, "warn", "3 nodes not ready");
});

pageTest("dead letters are counted when no worker recalls a failure", "failures", async (page) => {
  await assert.rejects(cluster.operate("run", "misbehave", '"throw"', "--id", "lost"));
  await changeOverviews(page, (overview) => (overview.failures = []));
  await page.locator(".empty", { hasText: "about 1 dead letter." }).waitFor();
});

pageTest("a key's deadline is shown, as it is now", "", async (page) => {
  const open = async (call, expected) => {
    await run(home, "calls", [call]);
    await page.goto(`${home}/#/keys?key=hold`);
    await page.reload();
    await see(page, "Value", expected);
  };
  const [first, second] = ["2100-01-02T03:04:05.006Z", "2101-01-01T00:00:00.000Z"];
  await open(["put", "hold", 30, { expiresAtMs: Date.parse(first) }], first);
  await open(["expire", "hold", Date.parse(second)], second);
  await open(["expire", "hold", null], "with token");
  assert.equal(await page.getByText("Its deadline").count(), 0);
});

pageTest("entries are shown as stored, and invisible characters marked", "keys", async (page) => {
  const stored = '{"b":1.50,"2":1e2,"1":["],",{}]}';
  const lines = [
    `{"key":"odd","sortKey":["a\u00a0b"],"value":${stored}}`,
    '{"key":"odd\u200b","value":"to\u202eann"}',
    '{"key":"odd ","value":12345678901234567891}',
  ];
  await writeFile(join(cluster.dir, "odd.jsonl"), lines.join("\n"));
  await cluster.operate("import", join(cluster.dir, "odd.jsonl"));
  await page.getByLabel("Prefix").fill("odd");
  await press(page, "List");
  await press(page, "odd");
  await seeRow(page, '["aU+00A0b"]', stored);
  await press(page, "oddU+200B");
  await see(page, "Value", 'oddU+200B"toU+202Eann"');
  await press(page, "oddU+0020");
  await see(page, "Value", "12345678901234567891");
});

pageTest("with an id window, a typed id needs its time, and keeps it", PAY, async (page) => {
  await cluster.operate("id-window", "24h", "--yes");
  const times = [];
  page.on("request", (sent) => times.push(sent.headers()["leaseflow-first-sent"]));
  await fillIn(page, "typed");
  await page.getByLabel("Id").fill("order-17");
  await press(page, "Run");
  await see(page, "Answer", /bad_request.*id window/s);
  const firstSent = String(Date.now() - 1000);
  await page.getByLabel("First sent").fill(firstSent);
  await page.route(RUNS, loseAnswer, { times: 1 });
  await press(page, "Run");
  await see(page, "Answer", "It may have committed");
  assert.equal(await balance("typed"), 1);
  await page.reload();
  await seeWorkflows(page);
  await press(page, "Run");
  await see(page, "Answer", /replayed.*order-17/s);
  assert.deepEqual(times.filter(Boolean), [firstSent, firstSent]);
});

pageTest("a worker that has died is still missed after a reload", "nodes", async (page) => {
  await seeAllReady(page);
  process.kill(cluster.workers[2].pid, "SIGKILL");
  await seeRow(page, "worker-2", "gone within");
  await page.reload();
  await seeRow(page, "worker-2", "gone within");
  await seeHealth(page, "warn", "1 worker gone");
  await go(page, "Overview");
  await see(page, "Nodes", "worker-2gone");
});

pageTest("with most of the store dead, it says that nothing is served", "", async (page) => {
  cluster.stores.slice(1).forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  await seeHealth(page, "bad", "Nothing is served");
  await page.locator(".notice.bad", { hasText: "has no majority" }).waitFor();
});

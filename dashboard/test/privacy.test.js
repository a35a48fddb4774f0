// What guards a token on its way to a secured cluster, and in the browser.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import test, { after } from "node:test";
import { connect } from "node:tls";
import { PATIENCE_MS, startCluster } from "../../sdk/typescript/test/cluster.js";
import { startIssuer } from "../../sdk/typescript/test/issuer.js";
import { browser, go, press, see, seeRow } from "./page.js";

const secured = await startCluster({ isSecured: true });
after(secured.stop);

test("every node speaks TLS 1.3 to clients, and nothing older", async () => {
  const ca = readFileSync(join(secured.dir, "certs/ca.pem"));
  for (const { url } of [...secured.workers, ...secured.stores]) {
    const { hostname: host, port } = new URL(url);
    const shakeHands = (maxVersion) => {
      const socket = connect({ host, port, ca, maxVersion });
      return once(socket, "secureConnect").finally(() => socket.destroy());
    };
    await shakeHands("TLSv1.3");
    await assert.rejects(shakeHands("TLSv1.2"));
  }
});

test("every worker's dashboard keeps its token in one tab", async (t) => {
  const token = (await secured.operate("tokens", "create", "viewer", "--scopes", "monitor")).trim();
  const profile = await browser.newContext({ ignoreHTTPSErrors: true });
  t.after(() => profile.close());
  profile.setDefaultTimeout(PATIENCE_MS);
  const [tab, otherTab] = [await profile.newPage(), await profile.newPage()];
  for (const url of secured.urls) {
    await tab.goto(`${url}/#/deployments`);
    await tab.getByLabel("Token", { exact: true }).fill(token);
    await press(tab, "Continue");
    await seeRow(tab, "current");
    await otherTab.goto(`${url}/#/deployments`);
    await otherTab.getByRole("dialog").waitFor();
  }
  assert.ok(!JSON.stringify(await profile.storageState()).includes(token));
});

test("a person signs in, reads within a prefix, and the page calls no other host", async (t) => {
  const issuer = await startIssuer();
  const profile = await browser.newContext({ ignoreHTTPSErrors: true });
  t.after(() => (issuer.stop(), profile.close()));
  profile.setDefaultTimeout(PATIENCE_MS);
  const [page, origins] = [await profile.newPage(), new Set()];
  page.on("request", (request) => origins.add(new URL(request.url()).origin));
  await page.goto(`${secured.urls[0]}/#/keys?key=wallet:1`);
  await press(page, "Sign in with single sign-on");
  await page.getByText("no such issuer").waitFor();

  await secured.operate("run", "increment", '{"keys": ["wallet:1", "promo:1"]}');
  await secured.operate("issuers", "add", "sso", ...issuer.flags("u-17"), "--scopes=read:wallet:");
  await press(page, "Sign in with single sign-on");
  await page.getByText("ABCD-1234").waitFor();
  issuer.approved = issuer.sign("u-17");
  await see(page, "Value", "just before this read");
  await see(page, "Names", "wallet:1");
  await page.getByText("lacks the monitor scope").waitFor();
  await page.getByLabel("Prefix").fill("promo:");
  await press(page, "List");
  await see(page, "Names", "may not do this");
  assert.deepEqual([...origins], [secured.urls[0]]);
});

const SECRET = "hush-4711";
let tokensMade = 0;

/** Gives its name, and the token. */
async function createToken(scopes) {
  const name = `token-${++tokensMade}`;
  return [name, (await secured.operate("tokens", "create", name, "--scopes", scopes)).trim()];
}

async function enter(page, token) {
  await page.getByLabel("Token", { exact: true }).fill(token);
  await press(page, "Continue");
}

async function openAs(t, token, path, profile) {
  profile ??= await browser.newContext({ ignoreHTTPSErrors: true });
  t.after(() => profile.close());
  profile.setDefaultTimeout(PATIENCE_MS);
  const page = await profile.newPage();
  await page.goto(`${secured.urls[0]}/#/${path}`);
  await enter(page, token);
  return page;
}

/** All that is on the page, in its fields and in its address. */
const shown = async (page) =>
  (await page.content()) +
  (await page.locator("input, textarea").evaluateAll((all) => all.map((it) => it.value))) +
  page.url();

test("a token that may only run a workflow can do so", async (t) => {
  const page = await openAs(t, (await createToken("run:increment"))[1], "run");
  await page.getByRole("textbox", { name: "Workflow" }).fill("increment");
  await page.getByLabel("Arguments").fill('{"keys": ["by a run token"]}');
  await press(page, "Run");
  await see(page, "Answer", "committed");
});

const PARTINGS = {
  revoked: (_, name) => secured.operate("tokens", "revoke", name),
  forgotten: (page) => press(page, "Forget token"),
};
for (const [how, part] of Object.entries(PARTINGS)) {
  test(`nothing that a token has read is shown once it is ${how}`, async (t) => {
    const [[name, reader], [, monitor]] = [await createToken("read"), await createToken("monitor")];
    await secured.operate("run", "put", JSON.stringify({ key: SECRET, value: `of ${SECRET}` }));
    const page = await openAs(t, reader, `keys?key=${SECRET}`);
    await see(page, "Value", `of ${SECRET}`);
    await part(page, name);
    await page.getByRole("dialog").waitFor();
    assert.ok(!(await shown(page)).includes(SECRET));
    await enter(page, monitor);
    await see(page, "Names", "scope");
    assert.ok(!(await shown(page)).includes(SECRET));
  });
}

for (const [how, part] of Object.entries({ ...PARTINGS, "left in a closed tab": undefined })) {
  test(`a run keeps its id, and hides its arguments, once its token is ${how}`, async (t) => {
    const scopes = "monitor,run:increment";
    const [[name, first], [, second]] = [await createToken(scopes), await createToken(scopes)];
    const key = `${SECRET}:${name}`;
    let page = await openAs(t, first, "run?workflow=increment");
    const pay = async (answer) => {
      await page.getByLabel("Workflow").selectOption("increment");
      await page.getByLabel("Arguments").fill(JSON.stringify({ keys: [key] }));
      await press(page, "Run");
      await see(page, "Answer", answer);
    };
    const loseAnswer = async (route) => (await route.fetch(), route.abort());
    await page.route("**/v1/workflows/*", loseAnswer, { times: 1 });
    await pay("It may have committed");
    const id = await page.getByLabel("Id").inputValue();

    if (part) {
      await part(page, name);
      await enter(page, second);
      assert.ok(!JSON.stringify(await page.context().storageState()).includes(SECRET));
    } else {
      await page.close();
      page = await openAs(t, second, "", page.context());
      await go(page, "Run");
    }
    await page.getByText("A run with an earlier token").waitFor();
    assert.doesNotMatch(await shown(page), new RegExp(`${SECRET}|${id}`));
    await pay("replayed");
    assert.equal((await secured.operate("get", key)).trim(), "1");
  });
}

test("Back shows nothing of the addresses that an earlier token has seen", async (t) => {
  const [[, reader], [, monitor]] = [await createToken("read"), await createToken("monitor")];
  await secured.operate("run", "put", JSON.stringify({ key: SECRET, value: 1 }));
  const page = await openAs(t, reader, `keys?key=${SECRET}`);
  await see(page, "Value", SECRET);
  await go(page, "Nodes");
  await press(page, "Forget token");
  await enter(page, monitor);
  await page.goBack();
  await see(page, "Names", "scope");
  assert.ok(!(await shown(page)).includes(SECRET));
});

test("a token that may not monitor is watched too, and its page cleared when it ends", async (t) => {
  const [name, token] = await createToken("read:hush");
  await secured.operate("run", "put", JSON.stringify({ key: SECRET, value: `of ${SECRET}` }));
  const page = await openAs(t, token, `keys?key=${SECRET}`);
  await see(page, "Value", `of ${SECRET}`);
  await page.getByText("lacks the monitor scope").waitFor();
  await secured.operate("tokens", "revoke", name);
  await page.getByRole("dialog").waitFor();
  assert.ok(!(await shown(page)).includes(SECRET));
});

test("a run whose only try is refused for its token is not left in doubt", async (t) => {
  const [[name, first], [, second]] = [await createToken("run"), await createToken("run")];
  const page = await openAs(t, first, "run");
  await page.getByRole("textbox", { name: "Workflow" }).fill("increment");
  await page.getByText("lacks the monitor scope").waitFor();
  // Otherwise the page would hear of the token's end first.
  await new Promise((resolve) => page.route("**/v1/", (route) => resolve(route.abort())));
  await secured.operate("tokens", "revoke", name);
  await press(page, "Run");
  await page.getByText("The run was refused, and had no effects").waitFor();
  await enter(page, second);
  await page.getByRole("textbox", { name: "Workflow" }).waitFor();
  assert.equal(await page.getByText("may have committed").count(), 0);
});

// What guards a token on its way to a secured cluster, and in the browser.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import test, { after } from "node:test";
import { connect } from "node:tls";
import { PATIENCE_MS, startCluster } from "../../sdk/typescript/test/cluster.js";
import { browser, press, seeRow } from "./page.js";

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

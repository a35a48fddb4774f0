// One URL whose name has several addresses.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { copyFile, rm } from "node:fs/promises";
import net from "node:net";
import { join } from "node:path";
import test, { after } from "node:test";
import { Client } from "leaseflow/client";
import { PATIENCE_MS, startCluster } from "./cluster.js";

const cluster = await startCluster({ isSecured: true });
after(cluster.stop);

test("an address is trusted by the CA file as it was last read, though that has gone", async () => {
  const caFile = join(cluster.dir, "brief.pem");
  await copyFile(join(cluster.dir, "certs/ca.pem"), caFile);
  const urls = cluster.urls[0].replace("127.0.0.1", "localhost");
  const client = new Client({ urls, caFile, timeoutMs: PATIENCE_MS });
  await rm(caFile);
  await assert.rejects(client.get("a"), { code: "unauthenticated" });
});

test("a name is followed past addresses that hang or are dead, and to new ones", async (t) => {
  const [port, otherPort] = cluster.urls.map((url) => Number(new URL(url).port));
  /** @param {string} address @param {(client: net.Socket) => unknown} serve */
  const listen = async (address, serve) => {
    const server = net.createServer((client) => {
      t.after(() => void client.destroy());
      serve(client.on("error", () => {}));
    });
    await once(server.listen(port, address), "listening");
    t.after(() => void server.close());
  };
  await listen("127.0.0.2", () => {});
  await listen("127.0.0.4", (client) => {
    const worker = net.connect(otherPort, "127.0.0.1").on("error", () => client.destroy());
    client.pipe(worker).pipe(client);
  });
  let addresses = ["127.0.0.1"];
  t.mock.method(dns.promises, "lookup", async () => addresses.map((address) => ({ address })));
  const token = (await cluster.operate("tokens", "create", "app", "--scopes", "run")).trim();
  const options = { token, caFile: join(cluster.dir, "certs/ca.pem"), timeoutMs: PATIENCE_MS };
  const pay = (/** @type {Client} */ client) => client.run("increment", { keys: ["paid"] });

  // The certificate names that address, but not this name.
  const misled = new Client({ urls: `https://stranger.test:${port}`, ...options });
  await assert.rejects(pay(misled), { code: "bad_address", message: /altnames/ });

  addresses = ["127.0.0.2", "127.0.0.3", "127.0.0.1"];
  const clients = [0, 1, 2, 3, 4, 5].map(
    (it) => new Client({ urls: `https://localhost:${port}`, batching: it < 3, ...options }),
  );
  let count = 0;
  for (const client of clients) assert.deepEqual(await pay(client), [++count]);
  addresses[0] = "127.0.0.4";
  process.kill(cluster.workers[0].pid, "SIGKILL");
  for (const client of clients) assert.deepEqual(await pay(client), [++count]);
});

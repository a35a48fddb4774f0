// The client against a real cluster. The last test kills workers.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import net from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import test, { after } from "node:test";
import { AddressError, Client, RefusedError, UnknownError } from "leaseflow/client";
import { PATIENCE_MS, startCluster } from "./cluster.js";

/** @typedef {import("node:test").TestContext} Test */

const cluster = await startCluster();
after(cluster.stop);

/** @returns {Client<typeof import("./workflows.ts")>} */
const connect = (urls = cluster.urls, options = {}) =>
  new Client({ urls, timeoutMs: PATIENCE_MS, ...options });
const client = connect();

/** @param {Test} t @param {net.Server} server */
async function serve(t, server) {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  t.after(() => void server.close());
  const scheme = server instanceof https.Server ? "https" : "http";
  return `${scheme}://127.0.0.1:${/** @type {net.AddressInfo} */ (server.address()).port}`;
}

/**
 * Passes requests on to a worker. `meddle` sees each run once the worker has answered it.
 * @param {string} url @param {http.RequestListener} meddle @returns {http.RequestListener}
 */
function relay(url, meddle) {
  return async (request, response) => {
    const { method, headers } = request;
    const onward = http.request(url + request.url, { method, headers });
    const [answer] = await once(onward.end(await buffer(request)), "response");
    const body = await buffer(answer);
    if (method === "POST") meddle(request, response);
    if (!response.writableEnded) response.writeHead(answer.statusCode).end(body);
  };
}

test("a result, an abort and a refusal are told apart", async () => {
  assert.deepEqual(await client.run("increment", { keys: ["told"] }), [1]);
  const aborted = { name: "AbortedError", code: "declined", message: "not today" };
  await assert.rejects(client.run("decline", { key: "told" }), aborted);
  const refused = { name: "RefusedError", code: "unknown_workflow" };
  await assert.rejects(client.run(/** @type {any} */ ("absent"), {}), refused);
  await assert.rejects(client.run("put", { key: "told", value: NaN }), TypeError);
  assert.equal(await client.get("told"), 1);
});

test("an abort has the id that the client made", async () => {
  const { id } = await client.run("decline", { key: "a" }).catch((error) => error);
  assert.equal((await client.outcome(id))?.status, "aborted");
});

test("a large integer is refused on its way in, and exact on its way out", async () => {
  await assert.rejects(client.run("put", { key: "large", value: 2 ** 60 }), TypeError);
  for (const amount of [2 ** 53 - 1, 2]) await client.run("collect", { key: "large", amount });
  assert.equal(await client.get("large"), 2n ** 53n + 1n);
  const value = ["9007199254740993", '"9007199254740993', 2 ** 53, 0.1 + 0.2, 1e21];
  await client.run("put", { key: "large", value });
  assert.deepEqual(await client.get("large"), value);
});

test("an id replays its outcome, and can be looked up or cancelled", async () => {
  const [args, id, original] = [{ keys: ["once"] }, "a/b?c", { status: "committed", result: [1] }];
  assert.equal(await client.outcome(id), undefined);
  for (const url of cluster.urls) {
    assert.deepEqual(await connect([url]).run("increment", args, { id }), [1]);
  }
  assert.deepEqual([await client.outcome(id), await client.cancel(id)], [original, original]);
  const reuse = client.run("increment", { keys: [] }, { id });
  await assert.rejects(reuse, { name: "RefusedError", code: "id_reused", original });

  assert.equal((await client.cancel("never")).status, "aborted");
  await assert.rejects(client.run("increment", args, { id: "never" }), { code: "cancelled" });
  await assert.rejects(client.run("increment", args, { id: "é\n" }), RefusedError);
});

test("under an id window, an old id is refused and not taken for a new one", async (t) => {
  const windowed = await startCluster();
  t.after(windowed.stop);
  await windowed.operate("id-window", "1h", "--yes");
  const [own, old] = [connect(windowed.urls), { id: "old", firstSentMs: 1 }];
  assert.deepEqual(await own.run("increment", { keys: ["new"] }), [1]);
  const pay = (/** @type {object} */ options) => own.run("increment", { keys: ["own"] }, options);
  await assert.rejects(pay({ id: "own" }), { code: "bad_request", message: /firstSentMs/ });
  assert.deepEqual(await pay({ id: "own", firstSentMs: Date.now() }), [1]);
  const expired = { name: "RefusedError", code: "id_expired" };
  await assert.rejects(own.run("increment", { keys: ["old"] }, old), expired);
  await assert.rejects(own.outcome(old.id, old), expired);
  await assert.rejects(own.cancel(old.id, old), expired);
});

test("any key and any value can be read", async () => {
  for (const key of ["", ".", "..", "a/../b", "%41 ?#+é😀\n"]) {
    assert.equal(await client.get(key), undefined);
    for (const value of [null, { key, status: "refused" }]) {
      await client.run("put", { key, value });
      assert.deepEqual(await client.get(key), value);
    }
  }
});

test("keys are listed in order, over several pages", async () => {
  const expected = Array.from({ length: 2100 }, (_, index) => `l+ &${10_000 + index}`);
  for (let start = 0; start < expected.length; start += 60) {
    await client.run("increment", { keys: expected.slice(start, start + 60) });
  }
  const listed = [];
  for await (const key of client.keys("l+ &")) listed.push(key);
  assert.deepEqual(listed, expected);
  const entries = [];
  for await (const entry of client.entries("l+ &", { reverse: true })) entries.push(entry);
  assert.deepEqual(entries, expected.map((key) => [key, 1]).reverse());
});

test(
  "a wrong address fails without waiting for the deadline",
  { timeout: PATIENCE_MS },
  async (t) => {
    const website = await serve(
      t,
      http.createServer((_, response) => response.end("<html>")),
    );
    const rude = await serve(
      t,
      net.createServer((socket) => socket.destroy()),
    );
    for (const url of ["http://127.0.0.1:1", website, rude, cluster.stores[0].url]) {
      const run = connect([url], { timeoutMs: 100 * PATIENCE_MS }).run("increment", { keys: [] });
      await assert.rejects(
        run,
        (error) => error instanceof AddressError && error.message.includes(url),
      );
      assert.deepEqual(await connect([url, cluster.urls[0]]).run("increment", { keys: [] }), []);
    }
    assert.throws(() => connect(["localhost:7400"]), AddressError);
  },
);

test("an address that is always slow to answer is waited for", async (t) => {
  const onward = relay(cluster.urls[0], () => {});
  const slow = http.createServer((request, response) => {
    if (request.url !== "/v1/") return onward(request, response);
    const greeting = JSON.stringify({ status: "refused", code: "not_found", message: "" });
    setTimeout(() => response.writeHead(404).end(greeting), 2500);
  });
  assert.equal(await connect([await serve(t, slow)]).get("absent"), undefined);
});

test("addresses in place of options are refused, and not taken for the default", () => {
  const url = "http://127.0.0.1:1";
  for (const options of [url, [url], new URL(url)]) {
    assert.throws(() => new Client(/** @type {any} */ (options)), TypeError);
  }
});

test("a lost answer is asked for at another worker, under the same id", async (t) => {
  /** @type {http.IncomingHttpHeaders[]} */
  const seen = [];
  /** @type {http.RequestListener} */
  const loseTheFirst = (request) => {
    if (seen.push(request.headers) === 1) request.socket.destroy();
  };
  const relays = cluster.urls.map((url) => serve(t, http.createServer(relay(url, loseTheFirst))));
  const through = connect(await Promise.all(relays), { token: "secret" });
  assert.deepEqual(await through.run("increment", { keys: ["lost"] }), [1]);

  const [first, second] = seen;
  assert.notEqual(first.host, second.host);
  assert.equal(first.authorization, undefined, "a token is never sent in the clear");
  for (const name of ["idempotency-key", "leaseflow-first-sent"]) {
    assert.ok(first[name] && first[name] === second[name]);
  }
});

test("a refusal that follows a lost answer is unknown", async (t) => {
  const refusal = JSON.stringify({ status: "refused", code: "unknown_workflow", message: "" });
  let attempts = 0;
  /** @type {http.RequestListener} */
  const meddle = (_, response) => {
    if (attempts++ === 0) response.writeHead(502).end("Bad Gateway");
    else response.writeHead(404).end(refusal);
  };
  const url = await serve(t, http.createServer(relay(cluster.urls[0], meddle)));
  await assert.rejects(connect([url]).run("increment", { keys: ["doubt"] }), UnknownError);
});

test("overload moves a request to another worker, but not its client", async (t) => {
  const busy = JSON.stringify({ status: "unknown", code: "overloaded", message: "" });
  /** @type {(string | undefined)[]} */
  const hosts = [];
  /** @type {http.RequestListener} */
  const meddle = (request, response) => {
    if (hosts.push(request.headers.host) <= 3) response.writeHead(429).end(busy);
  };
  const relays = cluster.urls.map((url) => serve(t, http.createServer(relay(url, meddle))));
  const through = connect(await Promise.all(relays));
  await through.run("increment", { keys: ["busy"] });
  await through.run("increment", { keys: ["busy"] });
  assert.deepEqual(
    hosts.map((host) => host === hosts[0]),
    [true, true, true, false, true],
  );
});

test("retries after overload are within a budget", async (t) => {
  const busy = JSON.stringify({ status: "unknown", code: "overloaded", message: "" });
  let attempts = 0;
  /** @type {http.RequestListener} */
  const meddle = (_, response) => {
    attempts += 1;
    response.writeHead(429).end(busy);
  };
  const url = await serve(t, http.createServer(relay(cluster.urls[0], meddle)));
  const through = connect([url], { timeoutMs: 2000 });
  const run = () => assert.rejects(through.run("increment", { keys: ["budget"] }), UnknownError);
  await Promise.all(Array.from({ length: 100 }, run));
  assert.ok(attempts <= 250, `${attempts}`);
});

test("an authority in the CA file need not be a root", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "leaseflow-"));
  t.after(() => rmSync(dir, { recursive: true }));
  for (const making of [
    "-subj /CN=root -keyout root.key -out root",
    "-subj /CN=middle -keyout middle.key -out middle -CA root -CAkey root.key",
    "-subj /CN=node -keyout key -out cert -CA middle -CAkey middle.key -addext subjectAltName=IP:127.0.0.1",
  ]) {
    const words = `req -x509 -newkey rsa:2048 -nodes ${making}`.split(" ");
    execFileSync("openssl", words, { cwd: dir, stdio: "pipe" });
  }
  const [key, cert] = ["key", "cert"].map((name) => readFileSync(join(dir, name)));
  const onward = relay(cluster.urls[0], () => {});
  const url = await serve(t, https.createServer({ key, cert }, onward));
  assert.equal(await connect([url], { caFile: join(dir, "middle") }).get("secure"), undefined);
});

test("a certificate is trusted only through the CA file", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "leaseflow-"));
  t.after(() => rmSync(dir, { recursive: true }));
  const making = "req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=test -addext";
  execFileSync("openssl", [...making.split(" "), "subjectAltName=IP:127.0.0.1"], {
    cwd: dir,
    stdio: "pipe",
  });
  const [key, cert] = ["key", "cert"].map((name) => readFileSync(join(dir, name)));
  const url = await serve(
    t,
    https.createServer(
      { key, cert },
      relay(cluster.urls[0], () => {}),
    ),
  );
  await assert.rejects(connect([url]).get("secure"), {
    name: "AddressError",
    message: /certificate/,
  });
  assert.equal(await connect([url], { caFile: join(dir, "cert") }).get("secure"), undefined);
});

test(
  "the deadline gives unknown, and its id then settles it",
  { timeout: PATIENCE_MS },
  async () => {
    const args = { keys: ["late"] };
    cluster.stores.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
    const error = await client.run("increment", args, { timeoutMs: 1500 }).catch((error) => error);
    cluster.stores.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
    assert.ok(error instanceof UnknownError);
    assert.deepEqual(await client.run("increment", args, { id: error.id }), [1]);
  },
);

test("each run counts once while one worker is killed and another paused", async () => {
  const [killed, paused] = cluster.workers;
  const [callers, runsEach] = [24, 20];
  /** @type {number[]} */
  const counts = [];
  const call = async () => {
    const own = connect();
    for (let run = 0; run < runsEach; run++) {
      counts.push(...(await own.run("increment", { keys: ["count"] })));
      if (counts.length === 100) process.kill(killed.pid, "SIGKILL");
      if (counts.length === 250) process.kill(paused.pid, "SIGSTOP");
    }
  };
  await Promise.all(Array.from({ length: callers }, call));
  process.kill(paused.pid, "SIGCONT");
  const expected = Array.from({ length: callers * runsEach }, (_, index) => index + 1);
  assert.deepEqual(
    counts.sort((one, other) => one - other),
    expected,
  );
  assert.equal(await client.get("count"), expected.length);
});

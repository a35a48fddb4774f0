// An event loop at a scripted worker, which is slow or turns acknowledgements away.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import test from "node:test";
import { Client } from "leaseflow/client";

const LATE = { status: "refused", code: "timeout", message: "" };
const EVENTS = { events: [{ id: "first", value: 1 }] };

/**
 * @param {import("node:test").TestContext} t
 * @param {(verb: string, toldMs: number, sent: string) => object} answer
 */
async function scripted(t, answer) {
  const server = createServer(async (request, response) => {
    const { url, headers } = request;
    const verb = url?.match(/receive|ack/)?.[0];
    const sent = verb ? await text(request).catch(() => "") : "";
    const body = verb ? answer(verb, Number(headers["leaseflow-timeout-ms"]), sent) : LATE;
    response.writeHead(body === LATE ? 503 : 200).end(JSON.stringify(body));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return new Client({
    urls: `http://127.0.0.1:${/** @type {any} */ (server.address()).port}`,
    timeoutMs: 60_000,
  });
}

test("a loop receives no more until its acknowledgement is through", async (t) => {
  let [isAcknowledged, refusals] = [false, 0];
  const client = await scripted(t, (verb) => {
    if (verb === "receive") return EVENTS;
    // The pauses between so many outlast the timeout.
    isAcknowledged = ++refusals > 10;
    return isAcknowledged ? { status: "committed" } : LATE;
  });
  await client.receive("mail");
  const events = client.events("mail", { timeoutMs: 300 });
  await events.next();
  await events.next();
  assert.ok(isAcknowledged);
});

test("a receive begins with the patience that the one before it needed", async (t) => {
  // Events that were given up on are hidden from the next try.
  let areHidden = false;
  const client = await scripted(t, (_, toldMs) => {
    const wereHidden = areHidden;
    areHidden = toldMs < 1500;
    if (areHidden) return LATE;
    return wereHidden ? { events: [] } : EVENTS;
  });
  const received = [...(await client.receive("mail")), ...(await client.receive("mail"))];
  assert.deepEqual(received[0], EVENTS.events[0]);
});

test("a loop goes on beside an acknowledgement that is stuck", async (t) => {
  let [receives, handled, isAcknowledged] = [0, 0, false];
  const client = await scripted(t, (verb, _, sent) => {
    if (verb === "receive") return { events: [{ id: "stuck" }, { id: `${++receives}` }] };
    if (sent.includes("stuck") && handled < 40) return LATE;
    isAcknowledged ||= sent.includes("stuck");
    return { status: "committed" };
  });
  for await (const { id } of client.events("mail", { signal: AbortSignal.timeout(60_000) })) {
    if (isAcknowledged) break;
    assert.equal(id === "stuck", ++handled === 1);
  }
  assert.ok(isAcknowledged);
});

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

/** Each receive gives one new event. @param {import("node:test").TestContext} t */
async function endless(t) {
  let receives = 0;
  const acknowledged = new Set();
  const client = await scripted(t, (verb, _, sent) => {
    if (verb === "receive") return { events: [{ id: `${++receives}` }] };
    for (const id of JSON.parse(sent).ids) acknowledged.add(id);
    return { status: "committed" };
  });
  return { events: client.events("mail"), acknowledged };
}

test("one `for await` does not acknowledge the event that another has in hand", async (t) => {
  const { events, acknowledged } = await endless(t);
  const quick = [];
  for await (const _ of events) {
    for await (const { id } of events) if (quick.push(id) === 2) break;
    break;
  }
  assert.deepEqual([...acknowledged], [quick[0]]);
});

test("a loop that is entered again goes on, and leaves the event that failed", async (t) => {
  const { events, acknowledged } = await endless(t);
  /** @type {string[]} */
  const seen = [];
  for (let round = 0; round < 2; round++) {
    await assert.rejects(async () => {
      for await (const { id } of events) if (seen.push(id) % 2 === 0) throw new RangeError();
    }, RangeError);
  }
  assert.deepEqual([...acknowledged], [seen[0], seen[2]]);
});

test("a loop is not asked for an event before it has given the last", async (t) => {
  const { events, acknowledged } = await endless(t);
  const first = events.next();
  await assert.rejects(events.next(), TypeError);
  await first;
  await events.return();
  assert.equal(acknowledged.size, 0);
});

test("`return` ends every `for await` over the same events", async (t) => {
  const { events, acknowledged } = await endless(t);
  for await (const { id } of events) {
    assert.equal(id, "1");
    await events.return();
  }
  for await (const _ of events) assert.fail();
  assert.equal(acknowledged.size, 0);
});

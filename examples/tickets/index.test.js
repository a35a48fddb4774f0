import assert from "node:assert/strict";
import test from "node:test";
import { Testbed } from "leaseflow/testing";

const show = "hamlet";

/** Three seats, of which Ann holds the first two. */
async function openBoxOffice() {
  /** @type {Testbed<typeof import("./index.ts")>} */
  const office = new Testbed(new URL("index.ts", import.meta.url));
  await office.run("offer", { show, seats: ["A1", "A2", "A3"], cents: 2000 });
  const { heldUntil } = await office.run("hold", { order: "ann", show, seats: ["A1", "A2"] });
  return { office, heldUntil };
}

test("an order gets all of its seats or none", async () => {
  const { office } = await openBoxOffice();
  const overlapping = office.run("hold", { order: "bo", show, seats: ["A3", "A2"] });
  await assert.rejects(overlapping, { code: "seat_taken" });
  await office.run("hold", { order: "cy", show, seats: ["A3"] });
});

test("a hold that has run out can be taken, and is then lost", async () => {
  const { office, heldUntil } = await openBoxOffice();
  office.now = heldUntil;
  await office.run("hold", { order: "bo", show, seats: ["A2"] });
  await assert.rejects(office.run("buy", { order: "ann" }), { code: "hold_lost" });
  assert.deepEqual(await office.run("buy", { order: "bo" }), { cents: 2000 });
});

test("a seat is sold once, for good", async () => {
  const { office, heldUntil } = await openBoxOffice();
  assert.deepEqual(await office.run("buy", { order: "ann" }), { cents: 4000 });
  await assert.rejects(office.run("buy", { order: "ann" }), { code: "already_bought" });
  office.now = heldUntil;
  await office.run("offer", { show, seats: ["A1"], cents: 2000 });
  const late = office.run("hold", { order: "bo", show, seats: ["A1"] });
  await assert.rejects(late, { code: "seat_taken" });
});

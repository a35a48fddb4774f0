// Rides with numbered receipts, and a payout to every driver each night.

import { abort, workflow, type Transaction } from "leaseflow";
import { z } from "zod";

const DAY_MS = 24 * 3600_000;
const RECEIPTS_SHOWN = 20;

/** With no colon, one rider's prefix never begins another's. */
const Name = z.string().regex(/^[\w-]{1,64}$/);

interface Receipt {
  driver: string;
  cents: number;
  atMs: number;
}

/** The zeros make the order of the names that of the numbers. */
const receiptKey = (rider: string, number: number) =>
  `receipt:${rider}:${String(number).padStart(10, "0")}`;

export const ride = workflow({
  args: z.object({ rider: Name, driver: Name, cents: z.int().positive() }),
  keys: ({ rider, driver }) => [`rides:${rider}`, `earnings:${driver}`],
  run(tx, { rider, driver, cents }) {
    const number = (tx.get<number>(`rides:${rider}`) ?? 0) + 1;
    tx.put(`rides:${rider}`, number);
    tx.put(receiptKey(rider, number), { driver, cents, atMs: tx.now });
    tx.add(`earnings:${driver}`, cents);
    return number;
  },
});

/** Newest first, and all of one moment. */
export const lastReceipts = workflow({
  args: z.object({ rider: Name, count: z.int().min(1).max(100).default(RECEIPTS_SHOWN) }),
  limits: { keys: 101 },
  keys: ({ rider }) => [`rides:${rider}`],
  run(tx, { rider, count }) {
    const last = tx.get<number>(`rides:${rider}`) ?? 0;
    const numbers = Array.from({ length: Math.min(count, last) }, (_, back) => last - back);
    return numbers.map((number) => tx.get<Receipt>(receiptKey(rider, number)));
  },
});

/** `leaseflow each earnings: --run payout` calls this for every driver. */
export const payout = workflow({
  args: z.object({ key: z.string().startsWith("earnings:"), night: z.int() }),
  keys: ({ key }) => [key],
  run(tx, { key, night }) {
    // Under an id, a night's job pays a driver once however often it is run.
    if (!tx.id) abort("no_id", "a payout needs an id");
    const cents = tx.get<number>(key) ?? 0;
    tx.delete(key);
    if (cents > 0) tx.emit("transfers", { driver: key.slice("earnings:".length), cents, night });
  },
});

/** Each night has one id, so starting it twice starts one chain. */
function scheduleNight(tx: Transaction) {
  const night = Math.floor(tx.now / DAY_MS) + 1;
  tx.schedule("midnight", { night }, { atMs: night * DAY_MS, id: `midnight:${night}` });
}

export const startPayouts = workflow({ run: (tx) => scheduleNight(tx) });

/** No transaction can visit every driver, so this only tells payer.js that it is time. */
export const midnight = workflow({
  args: z.object({ night: z.int() }),
  run(tx, { night }) {
    tx.emit("nights", { night });
    scheduleNight(tx);
  },
});

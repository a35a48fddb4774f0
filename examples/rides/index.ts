// Rides with a statement by date, a rider's open holds, a live balance, and a payout each night.

import { abort, query, workflow, type Transaction } from "leaseflow";
import { z } from "zod";

const DAY_MS = 24 * 3600_000;
const HOLD_MS = 10 * 60_000;
const OPEN_HOLDS_MAX = 3;

const Name = z.string().regex(/^[\w-]{1,64}$/);
const Cents = z.int().positive();

interface Receipt {
  driver: string;
  cents: number;
}

interface Hold {
  cents: number;
  untilMs: number;
}

const idOf = (tx: Transaction) => tx.id ?? abort("no_id", "send this with an id");

/** Files a receipt by date, and ends the ride's hold. Its id tells apart two rides of one instant. */
export const ride = workflow({
  args: z.object({ rider: Name, driver: Name, cents: Cents, hold: z.string().max(256).optional() }),
  keys: ({ rider, driver }) => [`rides:${rider}`, `holds:${rider}`, `earnings:${driver}`],
  run(tx, { rider, driver, cents, hold }) {
    tx.sorted<Receipt>(`rides:${rider}`).put([tx.now, idOf(tx)], { driver, cents });
    tx.add(`earnings:${driver}`, cents);
    if (hold) tx.sorted(`holds:${rider}`).delete([hold]);
    return idOf(tx);
  },
});

/** Newest first. For the next page, send the same arguments with `next` as `after`. */
export const statement = query({
  args: z.object({
    rider: Name,
    fromMs: z.int().default(0),
    toMs: z.int().default(Number.MAX_SAFE_INTEGER),
    limit: z.int().min(1).max(100).default(20),
    after: z.array(z.string().or(z.number())).optional(),
  }),
  keys: ({ rider }) => [`rides:${rider}`],
  run(tx, { rider, fromMs, toMs, limit, after }) {
    const rides = tx.sorted<Receipt, [number, string]>(`rides:${rider}`);
    const page = rides.range({ from: [fromMs], to: [toMs], reverse: true, limit, after });
    const receipts = page.entries.map(({ key: [atMs, id], value }) => ({ id, atMs, ...value }));
    return { receipts, next: page.next };
  },
});

/** However many come at once, no more than three are open: a range has no phantoms. */
export const hold = workflow({
  args: z.object({ rider: Name, cents: Cents }),
  keys: ({ rider }) => [`holds:${rider}`],
  run(tx, { rider, cents }) {
    const holds = tx.sorted<Hold>(`holds:${rider}`);
    if (holds.range().entries.length >= OPEN_HOLDS_MAX) abort("too_many_holds", rider);
    holds.put([idOf(tx)], { cents, untilMs: tx.now + HOLD_MS });
    tx.schedule("release", { rider, hold: idOf(tx) }, { afterMs: HOLD_MS });
    return idOf(tx);
  },
});

export const release = workflow({
  args: z.object({ rider: Name, hold: z.string().max(256) }),
  keys: ({ rider }) => [`holds:${rider}`],
  run: (tx, { rider, hold }) => tx.sorted(`holds:${rider}`).delete([hold]),
});

export const openHolds = query({
  args: z.object({ rider: Name }),
  keys: ({ rider }) => [`holds:${rider}`],
  run(tx, { rider }) {
    const { entries } = tx.sorted<Hold, [string]>(`holds:${rider}`).range();
    return entries.map(({ key: [hold], value }) => ({ hold, ...value }));
  },
});

/** What a driver has earned since the last payout. balance.js watches it. */
export const balance = query({
  args: z.object({ driver: Name }),
  keys: ({ driver }) => [`earnings:${driver}`],
  run: (tx, { driver }) => tx.get<number>(`earnings:${driver}`) ?? 0,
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

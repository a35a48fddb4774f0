// Wallets that send an email for each top-up, holds that expire, and a fee that is taken nightly.

import { abort, workflow, type Transaction } from "leaseflow";

const HOLD_MS = 10 * 60_000;
const DAY_MS = 24 * 3600_000;

interface Hold {
  rider: string;
  cents: number;
}

const walletKey = (rider: string) => `wallet:${rider}`;

function change(tx: Transaction, rider: string, cents: number) {
  const balance = (tx.get<number>(walletKey(rider)) ?? 0) + cents;
  if (balance < 0) abort("insufficient_funds", `${rider} is short`);
  tx.put(walletKey(rider), balance);
}

function checkAmount(cents: number) {
  if (!Number.isSafeInteger(cents) || cents <= 0) abort("bad_amount", "give whole cents");
}

/** The email is sent if and only if the money arrives. */
export const topUp = workflow({
  keys: ({ rider }: Hold) => [walletKey(rider)],
  run(tx, { rider, cents }) {
    checkAmount(cents);
    change(tx, rider, cents);
    tx.emit("emails", { rider, cents });
  },
});

/** Sets money aside under the request's id. Unless it is captured, it comes back by itself. */
export const hold = workflow({
  keys: ({ rider }: Hold & { forMs?: number }) => [walletKey(rider)],
  run(tx, { rider, cents, forMs = HOLD_MS }) {
    const name = tx.id ?? abort("no_id", "a hold is named after its request's id");
    checkAmount(cents);
    change(tx, rider, -cents);
    tx.put(`hold:${name}`, { rider, cents });
    tx.schedule("release", { name }, { afterMs: forMs });
    return name;
  },
});

/** The timer need not be cancelled, since it will find nothing to release. */
export const capture = workflow({
  keys: ({ name }: { name: string }) => [`hold:${name}`, "takings"],
  run(tx, { name }) {
    const { cents } = tx.get<Hold>(`hold:${name}`) ?? abort("no_hold", `${name} is over`);
    tx.delete(`hold:${name}`);
    tx.add("takings", cents);
  },
});

export const release = workflow({
  keys: ({ name }: { name: string }) => [`hold:${name}`],
  run(tx, { name }) {
    const held = tx.get<Hold>(`hold:${name}`);
    if (!held) return;
    tx.delete(`hold:${name}`);
    change(tx, held.rider, held.cents);
  },
});

/** Each night has one id, so starting it twice starts one chain. */
function scheduleNight(tx: Transaction) {
  const night = Math.floor(tx.now / DAY_MS) + 1;
  tx.schedule("nightly", { night }, { atMs: night * DAY_MS, id: `nightly:${night}` });
}

export const startNightly = workflow({ run: (tx) => scheduleNight(tx) });

/** Reports the day's takings at midnight UTC. An abort would end the chain, so it has none. */
export const nightly = workflow({
  keys: (_: { night: number }) => ["takings"],
  run(tx, { night }) {
    tx.emit("reports", { night, cents: tx.get<number>("takings") ?? 0 });
    tx.delete("takings");
    scheduleNight(tx);
  },
});

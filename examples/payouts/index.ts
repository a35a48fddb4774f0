// Payouts to a bank. The money leaves the wallet first, and comes back only if the bank declines.

import { abort, workflow } from "leaseflow";

interface Payout {
  driver: string;
  cents: number;
  state: "pending" | "paid" | "returned";
}

/** The bank is asked if and only if the money has left the wallet. */
export const startPayout = workflow({
  keys: ({ driver }: { driver: string; cents: number }) => [`wallet:${driver}`],
  run(tx, { driver, cents }) {
    const name = tx.id ?? abort("no_id", "a payout is named after its request's id");
    if (!Number.isSafeInteger(cents) || cents <= 0) abort("bad_amount", "give whole cents");
    if (tx.take(`wallet:${driver}`, cents) < cents) abort("insufficient_funds");
    tx.put(`payout:${name}`, { driver, cents, state: "pending" });
    tx.emit("payouts", { name, driver, cents });
    return name;
  },
});

/** Records the bank's answer. Only the first counts, so a repeat returns no money twice. */
export const finishPayout = workflow({
  keys: ({ name }: { name: string; isPaid: boolean }) => [`payout:${name}`],
  run(tx, { name, isPaid }) {
    if (typeof isPaid !== "boolean") abort("bad_answer", "say whether the bank paid");
    const payout = tx.get<Payout>(`payout:${name}`) ?? abort("no_payout", name);
    if (payout.state !== "pending") return;
    tx.put(`payout:${name}`, { ...payout, state: isPaid ? "paid" : "returned" });
    if (!isPaid) tx.add(`wallet:${payout.driver}`, payout.cents);
  },
});

// Each workflow is one transaction: all of its writes happen, or none do.

import { abort, workflow, type Transaction } from "leaseflow";

type Wallet = { cents: number };

const wallet = (name: string) => `wallet:${name}`;

export const deposit = workflow({
  keys: ({ to }: { to: string; cents: number }) => [wallet(to)],
  run(tx, { to, cents }) {
    checkAmount(cents);
    return { balance: change(tx, to, cents) };
  },
});

export const pay = workflow({
  keys: ({ from, to }: { from: string; to: string; cents: number }) => [wallet(from), wallet(to)],
  run(tx, { from, to, cents }) {
    checkAmount(cents);
    const left = change(tx, from, -cents);
    change(tx, to, cents);
    return { left };
  },
});

/** Types are not checked at run time, and a caller may send anything. */
function checkAmount(cents: number) {
  if (!Number.isSafeInteger(cents) || cents <= 0) abort("bad_amount", `${cents} is not an amount`);
}

function change(tx: Transaction, name: string, by: number): number {
  if (typeof name !== "string") abort("bad_name", `${name} is not a name`);
  const cents = (tx.get<Wallet>(wallet(name))?.cents ?? 0) + by;
  if (cents < 0) abort("insufficient_funds", `${name} is ${-cents} cents short`);
  tx.put(wallet(name), { cents });
  return cents;
}

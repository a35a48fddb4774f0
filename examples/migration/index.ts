// Wallets that were a number of cents, on their way to having a currency.

import { workflow, type Transaction } from "leaseflow";

interface Wallet {
  cents: number;
  currency: string;
}

/** Every workflow reads through this, so none cares how far the migration has got. */
function readWallet(tx: Transaction, key: string): Wallet | undefined {
  const stored = tx.get<Wallet | number>(key);
  return typeof stored === "number" ? { cents: stored, currency: "EUR" } : stored;
}

export const topUp = workflow({
  keys: ({ rider }: { rider: string; cents: number }) => [`wallet:${rider}`],
  run(tx, { rider, cents }) {
    const wallet = readWallet(tx, `wallet:${rider}`) ?? { cents: 0, currency: "EUR" };
    tx.put(`wallet:${rider}`, { ...wallet, cents: wallet.cents + cents });
  },
});

/** The wallet may have been migrated, or deleted, since it was listed. */
export const migrate = workflow({
  keys: ({ key }: { key: string }) => [key],
  run(tx, { key }) {
    if (typeof tx.get(key) === "number") tx.put(key, readWallet(tx, key)!);
  },
});

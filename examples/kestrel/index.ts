// Kestrel Rides' deployment: the main job, and the small ones beside it.

import { workflow } from "leaseflow";
import { charge, credit, load, tariffKey, type Account, type Tariff } from "./accounts";

export { settle } from "./settle";

/** Moves money from one account to another. */
export const transfer = workflow({
  keys: ({ from, to }: { from: string; to: string; cents: number }) => [from, to],
  run(tx, { from, to, cents }) {
    charge(tx, from, cents);
    credit(tx, to, cents);
  },
});

/** Pays each of several accounts the same, out of one. */
export const order = workflow({
  keys: ({ from, to }: { from: string; to: string[]; cents: number }) => [from, ...to],
  run(tx, { from, to, cents }) {
    charge(tx, from, cents * to.length);
    to.forEach((key) => credit(tx, key, cents));
  },
});

/** Several balances, and the tariff in force, as of one instant. */
export const statement = workflow({
  keys: ({ accounts, tariff }: { accounts: string[]; tariff?: string }) =>
    tariff ? [...accounts, tariffKey(tariff)] : accounts,
  run: (tx, { accounts, tariff }) => ({
    balances: accounts.map((key) => load<Account>(tx, key).cents),
    tariffVersion: tariff ? load<Tariff>(tx, tariffKey(tariff)).version : undefined,
  }),
});

/** Puts a tariff in force, unless a later one already is. */
export const publishTariff = workflow({
  keys: ({ name }: { name: string } & Tariff) => [tariffKey(name)],
  run(tx, { name, version, feePercent }) {
    const current = tx.get<Tariff>(tariffKey(name));
    if (!current || current.version < version) tx.put(tariffKey(name), { version, feePercent });
  },
});

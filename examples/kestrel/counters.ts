// The same deployment, with cities' fees and promos' budgets kept as counters.
// Their keys hold bare numbers of cents, and rides no longer take turns on them.

import { workflow } from "leaseflow";
import { charge, credit, load, type Account, type Tariff } from "./accounts";
import { driverKey, feesKey, promoKey, receiptKey, tariffKey, walletKey } from "./accounts";
import * as plain from "./index";
import { feeOf, split, type Ride } from "./settle";

export { order, publishTariff, transfer } from "./index";

const DISCOUNT_CENTS = 300;

/** It cannot say how much of the budget is left: that would take every worker's portion. */
export const settle = workflow({
  keys: plain.settle.keys,
  run(tx, { id, riders, driver, city, fare, promo, tariff }: Ride) {
    const rates = tariff ? load<Tariff>(tx, tariffKey(tariff)) : undefined;
    const fee = feeOf(fare, rates);

    const wanted = Math.min(DISCOUNT_CENTS, fare);
    const discount = promo ? tx.step("discount", () => tx.take(promoKey(promo), wanted)) : 0;
    const shares = split(fare - discount, riders.length);

    tx.step("charge", () => {
      riders.forEach((rider, index) => charge(tx, walletKey(rider), shares[index]));
    });
    tx.step("credit", () => {
      credit(tx, driverKey(driver), fare - fee);
      tx.add(feesKey(city), fee);
    });
    tx.step("receipt", () => {
      tx.put(receiptKey(id), { riders, shares, driver, city, promo, fare, discount, fee });
    });
    return { discount, fee, tariffVersion: rates?.version };
  },
});

export const statement = workflow({
  keys: plain.statement.keys,
  run: (tx, { accounts, tariff }) => ({
    balances: accounts.map((key) => centsOf(load(tx, key))),
    tariffVersion: tariff ? load<Tariff>(tx, tariffKey(tariff)).version : undefined,
  }),
});

const centsOf = (value: Account | number) => (typeof value === "number" ? value : value.cents);

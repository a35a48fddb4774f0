// Kestrel's keys, and the moves of money that every workflow is made of.
// Amounts are whole cents.

import { abort, type Transaction } from "leaseflow";

export interface Account {
  cents: number;
}

/** `cents` is the budget that is left. */
export interface Promo extends Account {
  centsPerRide: number;
}

export interface Tariff {
  version: number;
  feePercent: number;
}

export const walletKey = (rider: string) => `wallet:${rider}`;
export const driverKey = (driver: string) => `driver:${driver}`;
export const feesKey = (city: string) => `fees:${city}`;
export const promoKey = (promo: string) => `promo:${promo}`;
export const tariffKey = (tariff: string) => `tariff:${tariff}`;
export const receiptKey = (ride: string) => `receipt:${ride}`;

export function load<Value>(tx: Transaction, key: string): Value {
  return tx.get<Value>(key) ?? abort("not_found", `${key} does not exist`);
}

export function charge(tx: Transaction, key: string, cents: number) {
  const account = load<Account>(tx, key);
  if (account.cents < cents) abort("insufficient_funds", `${key} cannot pay ${cents} cents`);
  account.cents -= cents;
  tx.put(key, account);
}

export function credit(tx: Transaction, key: string, cents: number) {
  const account = load<Account>(tx, key);
  account.cents += cents;
  tx.put(key, account);
}

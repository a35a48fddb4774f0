// Settling a ride: four steps over four to eight keys, in one transaction.

import { workflow, type Transaction } from "leaseflow";
import { charge, credit, load, type Promo, type Tariff } from "./accounts";
import { driverKey, feesKey, promoKey, receiptKey, tariffKey, walletKey } from "./accounts";

const STANDARD_FEE_PERCENT = 20;

export interface Ride {
  id: string;
  /** Whoever booked it, then anyone who splits the fare. */
  riders: string[];
  driver: string;
  city: string;
  fare: number;
  promo?: string;
  /** Sets the city's fee, in place of the standard one. */
  tariff?: string;
}

export const settle = workflow({
  keys(ride: Ride) {
    const keys = ride.riders.map(walletKey);
    keys.push(driverKey(ride.driver), feesKey(ride.city), receiptKey(ride.id));
    if (ride.promo) keys.push(promoKey(ride.promo));
    if (ride.tariff) keys.push(tariffKey(ride.tariff));
    return keys;
  },

  run(tx, { id, riders, driver, city, fare, promo, tariff }) {
    const rates = tariff ? load<Tariff>(tx, tariffKey(tariff)) : undefined;
    const fee = feeOf(fare, rates);

    const drawn = promo ? tx.step("discount", () => draw(tx, promo, fare)) : undefined;
    const discount = drawn?.cents ?? 0;
    const shares = split(fare - discount, riders.length);

    tx.step("charge", () => {
      riders.forEach((rider, index) => charge(tx, walletKey(rider), shares[index]));
    });
    tx.step("credit", () => {
      credit(tx, driverKey(driver), fare - fee);
      credit(tx, feesKey(city), fee);
    });
    tx.step("receipt", () => {
      tx.put(receiptKey(id), { riders, shares, driver, city, promo, fare, discount, fee });
    });
    return { discount, fee, promoLeft: drawn?.left, tariffVersion: rates?.version };
  },
});

/** Takes a ride's discount from the promo's budget, or as much of it as is left. */
function draw(tx: Transaction, name: string, fare: number) {
  const promo = load<Promo>(tx, promoKey(name));
  const cents = Math.min(promo.centsPerRide, promo.cents, fare);
  if (cents > 0) {
    promo.cents -= cents;
    tx.put(promoKey(name), promo);
  }
  return { cents, left: promo.cents };
}

export function feeOf(fare: number, rates?: Tariff) {
  return Math.floor((fare * (rates?.feePercent ?? STANDARD_FEE_PERCENT)) / 100);
}

/** Equal shares. The first takes the cents that do not divide. */
export function split(cents: number, ways: number): number[] {
  const shares = new Array<number>(ways).fill(Math.floor(cents / ways));
  shares[0] += cents % ways;
  return shares;
}

// The same deployment, but each settled ride is also filed by date in its rider's collection.

import { workflow } from "leaseflow";
import { settle as settleOnly, type Ride } from "./settle";

export { transfer, order, statement, publishTariff } from "./index";

const ridesKey = (ride: Ride) => `rides:${ride.riders[0]}`;

export const settle = workflow({
  keys: (ride: Ride) => [...settleOnly.keys!(ride), ridesKey(ride)],
  run(tx, ride) {
    const result = settleOnly.run(tx, ride);
    const receipt = { driver: ride.driver, fare: ride.fare, discount: result.discount };
    tx.sorted(ridesKey(ride)).put([tx.now, ride.id], receipt);
    return result;
  },
});

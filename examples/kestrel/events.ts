// The same deployment, but each settled ride also tells whoever sends the receipts.

import { workflow } from "leaseflow";
import { settle as settleQuietly, type Ride } from "./settle";

export { transfer, order, statement, publishTariff } from "./index";

export const settle = workflow({
  keys: settleQuietly.keys,
  run(tx, ride: Ride) {
    const result = settleQuietly.run(tx, ride);
    tx.emit("settled", { ride: ride.id, rider: ride.riders[0], cents: ride.fare, atMs: tx.now });
    return result;
  },
});

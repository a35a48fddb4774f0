import { workflow } from "leaseflow";
import { z } from "zod";

const numbers = new Map<string, number>();

export const main = workflow({
  args: z.object({ currency: z.enum(["USD", "EUR"]), order: z.string() }),
  run(tx, payment) {
    if (!numbers.has(payment.order)) numbers.set(payment.order, numbers.size + 1);
    tx.put(`receipt:${numbers.get(payment.order)}`, payment);
  },
});

// A double-entry ledger. Each posting's legs add up to zero, and no line is ever changed.

import { abort, query, workflow } from "leaseflow";
import { z } from "zod";

const Name = z.string().regex(/^[\w-]{1,64}$/);
/** Money comes into the books from here, so it alone may be negative. */
const OUTSIDE = "bank";

interface Account {
  cents: number;
  lines: number;
}

interface Line {
  posting: string;
  cents: number;
  balance: number;
  atMs: number;
}

const Legs = z
  .array(z.object({ account: Name, cents: z.int().min(-1e12).max(1e12) }))
  .min(2)
  .max(16)
  .refine((legs) => legs.reduce((sum, leg) => sum + leg.cents, 0) === 0, "they must add up to 0");

/** A posting is named after its request's id. To correct one, post its opposite. */
export const post = workflow({
  args: z.object({ legs: Legs }),
  keys: ({ legs }) => legs.flatMap(({ account }) => [`account:${account}`, `lines:${account}`]),
  run(tx, { legs }) {
    const posting = tx.id ?? abort("no_id", "a posting needs an id");
    for (const { account, cents } of legs) {
      const old = tx.get<Account>(`account:${account}`) ?? { cents: 0, lines: 0 };
      const [balance, number] = [old.cents + cents, old.lines + 1];
      if (balance < 0 && account !== OUTSIDE) abort("insufficient_funds", `${account} is short`);
      tx.put(`account:${account}`, { cents: balance, lines: number });
      // By number, since `tx.now` need not rise from one commit to the next.
      tx.sorted<Line>(`lines:${account}`).put([number], { posting, cents, balance, atMs: tx.now });
    }
    return posting;
  },
});

/** The balance, and a page of lines from the newest, as of one moment. */
export const history = query({
  args: z.object({ account: Name, after: z.array(z.string().or(z.number())).optional() }),
  keys: ({ account }) => [`account:${account}`, `lines:${account}`],
  run(tx, { account, after }) {
    const page = tx.sorted<Line>(`lines:${account}`).range({ reverse: true, limit: 50, after });
    const cents = tx.get<Account>(`account:${account}`)?.cents ?? 0;
    return { cents, lines: page.entries.map(({ value }) => value), next: page.next };
  },
});

// Drivers, with a unique index by email and an ordered one by city and rating.

import { abort, query, workflow, type Transaction } from "leaseflow";
import { z } from "zod";

const Key = z.string().startsWith("driver:").max(64);
const Driver = z.object({
  email: z.email().max(254).toLowerCase(),
  city: z.string().max(64),
  rating: z.number().min(0).max(5),
});
type Driver = z.infer<typeof Driver>;

const emailKey = (email: string) => `email:${email.toLowerCase()}`;
const cityKey = (city: string) => `rated:${city}`;

/** Doing this twice is as good as once, so it serves the backfill too. */
function index(tx: Transaction, key: string, { email, city, rating }: Driver) {
  const owner = tx.get<string>(emailKey(email)) ?? key;
  if (owner !== key) abort("email_taken", `${email} belongs to ${owner}`);
  tx.put(emailKey(email), key);
  tx.sorted(cityKey(city)).put([rating, key], null);
}

/** Before the backfill it may not be indexed, and its email may be another's. */
function unindex(tx: Transaction, key: string) {
  const old = tx.get<Driver>(key);
  if (!old) return;
  if (tx.get(emailKey(old.email)) === key) tx.delete(emailKey(old.email));
  tx.sorted(cityKey(old.city)).delete([old.rating, key]);
}

export const save = workflow({
  args: z.object({ key: Key, driver: Driver }),
  keys: ({ key, driver }) => [key, emailKey(driver.email), cityKey(driver.city)],
  run(tx, { key, driver }) {
    unindex(tx, key);
    index(tx, key, driver);
    tx.put(key, driver);
  },
});

export const remove = workflow({
  args: z.object({ key: Key }),
  keys: ({ key }) => [key],
  run(tx, { key }) {
    unindex(tx, key);
    tx.delete(key);
  },
});

/** `leaseflow each driver: --run backfill` indexes those that were there before, or are imported. */
export const backfill = workflow({
  args: z.object({ key: Key }),
  keys: ({ key }) => [key],
  run(tx, { key }) {
    const driver = tx.get<Driver>(key);
    if (driver) index(tx, key, driver);
  },
});

export const byEmail = query({
  args: z.object({ email: Driver.shape.email }),
  keys: ({ email }) => [emailKey(email)],
  run: (tx, { email }) => tx.get<string>(emailKey(email)) ?? null,
});

/** A city's ten best. */
export const best = query({
  args: z.object({ city: Driver.shape.city }),
  keys: ({ city }) => [cityKey(city)],
  run(tx, { city }) {
    const rated = tx.sorted<null, [number, string]>(cityKey(city));
    const { entries } = rated.range({ reverse: true, limit: 10 });
    return entries.map(({ key: [, key] }) => ({ key, ...tx.get<Driver>(key) }));
  },
});

// Each key counts its writes, and each workflow answers with the counts that it saw or made.

import { abort, workflow, type Transaction } from "leaseflow";

interface Item {
  count: number;
  /** The keys that it refers to. */
  links?: string[];
  text?: string;
}

const load = (tx: Transaction, key: string) =>
  tx.get<Item>(key) ?? abort("not_found", `${key} does not exist`);

function increment(tx: Transaction, key: string, item: Item) {
  item.count += 1;
  tx.put(key, item);
  return item.count;
}

function visit(tx: Transaction, key: string): number[] {
  const item = load(tx, key);
  return item.links ? item.links.flatMap((link) => visit(tx, link)) : [increment(tx, key, item)];
}

export const read = workflow({
  keys: ({ keys }: { keys: string[] }) => keys,
  run: (tx, { keys }) => keys.map((key) => load(tx, key).count),
});

/** Writes the keys, or else those that their links lead to. */
export const write = workflow({
  keys: ({ keys }: { keys: string[] }) => keys,
  run: (tx, { keys }) => keys.flatMap((key) => visit(tx, key)),
});

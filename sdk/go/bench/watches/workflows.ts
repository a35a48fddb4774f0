import { query, workflow } from "leaseflow";

export const stamp = workflow({
  keys: ({ key }: { key: string; us: number }) => [key],
  run: (tx, { key, us }) => tx.put(key, Math.max(us, tx.get<number>(key) ?? 0)),
});

export const stamped = query({
  keys: (key: string) => [key],
  run: (tx, key) => tx.get<number>(key) ?? 0,
});

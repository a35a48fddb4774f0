import { workflow, abort } from "leaseflow";

/** Adds one to every key, and returns their new values. */
export const increment = workflow({
  keys: (a: { keys: string[] }) => a.keys,
  run: (tx, a) =>
    a.keys.map((key) => {
      const count = (tx.get(key) ?? 0) + 1;
      tx.put(key, count);
      return count;
    }),
});

/** Follows `next` from one key to another, and counts a visit at the last. */
export const follow = workflow({
  run(tx, a: { from: string }) {
    let key = a.from;
    while (tx.get(key).next) key = tx.get(key).next;
    const visits = tx.get(key).visits + 1;
    tx.put(key, { visits });
    return { key, visits };
  },
});

export const put = workflow({
  run: (tx, a: { key: string; value: unknown }) => tx.put(a.key, a.value),
});

export const remove = workflow({
  run(tx, a: { key: string }) {
    const existed = tx.get(a.key) !== undefined;
    tx.delete(a.key);
    return { existed, gone: tx.get(a.key) === undefined };
  },
});

/** Writes a key, and then fails in the way that is named. */
export const misbehave = workflow({
  run(tx, a: { key: string; how: string }) {
    tx.put(a.key, "must not be seen");
    const ways: Record<string, () => unknown> = {
      abort: () => abort("no_thanks", "as asked"),
      throw: () => tx.step("explode", () => JSON.parse("{")),
      loop: () => { for (;;); },
      recurse: function deeper(): number { return deeper() + 1; },
      allocate: () => { for (const all = []; ; ) all.push(new Array(100_000).fill(all.length)); },
      many_keys: () => { for (let index = 0; index < 64; index++) tx.get(`${a.key}/${index}`); },
      long_key: () => tx.get("k".repeat(513)),
      big_value: () => tx.put(a.key, "v".repeat(64 << 10)),
    };
    if (a.how === "throw") return ways.throw();
    try {
      ways[a.how]();
    } catch {
      return "a catch must not hide it";
    }
  },
});

export const collect = workflow({
  keys: (a: { key: string; amount: number }) => [a.key],
  run: (tx, a) => tx.add(a.key, a.amount),
});

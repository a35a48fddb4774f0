// The deployment that both SDKs are tested against.

import { abort, query, workflow, type Transaction } from "leaseflow";

export const notAWorkflow = 7;

/** Adds one to each key, and gives their new values. */
export const increment = workflow({
  keys: ({ keys }: { keys: string[] }) => keys,
  run: (tx, { keys }) =>
    keys.map((key) => {
      const count = (tx.get<number>(key) ?? 0) + 1;
      tx.put(key, count);
      return count;
    }),
});

export const put = workflow({
  run: (tx, { key, value }: { key: string; value: any }) => tx.put(key, value),
});

export const collect = workflow({
  run: (tx, { key, amount }: { key: string; amount: number }) => tx.add(key, amount),
});

export const decline = workflow({
  run(tx, { key }: { key: string }) {
    tx.put(key, "never seen");
    abort("declined", "not today");
  },
});

// Its `lastIndex` counts. A variable's allowance would name this file, which tests import by many paths.
const STEP = /./g;

export const observe = workflow({
  run(tx) {
    console.log("observing", { now: tx.now });
    STEP.test("..");
    return { now: tx.now, runs: STEP.lastIndex, random: Math.random() };
  },
});

export const misbehave = workflow({
  run(tx, how: "throw" | "spin" | "sprawl" | "bloat" | "mangle") {
    tx.put("misbehaved", true);
    if (how === "throw") tx.step("the step", () => JSON.parse("{"));
    while (how === "spin");
    if (how === "sprawl") for (let index = 0; index < 64; index++) tx.get(`sprawl:${index}`);
    tx.put("value", how === "bloat" ? "x".repeat(1 << 16) : NaN);
  },
});

export const announce = workflow({
  run(tx, { topic, values }: { topic: string; values: any[] }) {
    values.forEach((value) => tx.emit(topic, value));
  },
});

export const later = workflow({
  run: (tx, { name, args, options }: { name: string; args?: unknown; options: any }) =>
    tx.schedule(name, args, options),
});

export const lend = workflow({
  run: (tx, key: string) => tx.put(key, 1, { ttlMs: 60_000 }),
});

type Call = [method: string, key: string, ...rest: any[]];

/** Calls methods of `tx`, or with "sorted." those of a collection. Gives what each gave or threw. */
const perform = (tx: any, calls: Call[]): any[] =>
  calls.map(([method, key, ...rest]) => {
    try {
      if (method === "sorted") return typeof tx.sorted(key);
      const [, own] = method.split(".");
      return (own ? tx.sorted(key)[own](...rest) : tx[method](key, ...rest)) ?? null;
    } catch (error) {
      return String(error);
    }
  });

export const calls = workflow({ run: perform });
export const look = query({ run: perform });

export const file = workflow({
  run(tx, { key, count }: { key: string; count: number }) {
    for (let number = 0; number < count; number++) tx.sorted(key).put([number], { number });
  },
});

/** Its abort says what the calls gave. */
export const regret = workflow({
  run: (tx: Transaction, calls: Call[]) => abort("regretted", JSON.stringify(perform(tx, calls))),
});

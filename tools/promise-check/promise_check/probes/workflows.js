import { workflow, abort, allowAtLoad } from "leaseflow";

const increment = (tx, key) => {
  const count = (tx.get(key) ?? 0) + 1;
  tx.put(key, count);
  return count;
};

export const add = workflow({ keys: (a) => [a.key], run: (tx, a) => increment(tx, a.key) });
export const put = workflow({ run: (tx, a) => tx.put(a.key, a.value) });
export const del = workflow({ run: (tx, a) => tx.delete(a.key) });
export const echo = workflow({ run: (tx, a) => a });
export const none = workflow({ run: () => null });
export const emit = workflow({ run: (tx, a) => tx.emit(a.topic, a.value) });
export const set = workflow({ run: (tx, a) => tx.schedule("ring", { name: a.name }, a.when) });
export const ring = workflow({ run: (tx, a) => increment(tx, `rung/${a.name}`) });

// Runs its argument as code, after a write that an abort must undo.
export const code = workflow({
  run(tx, source) {
    tx.put("effect", 1);
    return new Function("tx", "abort", source)(tx, abort);
  },
});

// Gives what an earlier run left in a module's variable, a global and a prototype.
let left = 0;
allowAtLoad("workflows.ts", "workflows.ts#left", "globalThis");
export const carry = workflow({
  run() {
    const seen = [left, globalThis.left ?? 0, [].left ?? 0];
    left = globalThis.left = Array.prototype.left = 1;
    return seen;
  },
});

const incrementAll = (tx, keys) => keys.forEach((key) => increment(tx, key));
export const declared = workflow({ keys: (keys) => keys, run: incrementAll });
export const undeclared = workflow({ run: incrementAll });

export const slow = workflow({
  keys: () => ["hot"],
  run(tx) {
    for (let i = 0; i < 200000; i++);
    increment(tx, "hot");
  },
});

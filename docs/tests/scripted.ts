// A deployment whose workflows run their argument as code, so that a test shows what it runs.

import { abort, query, workflow, type Transaction } from "leaseflow";

export * from "../../sdk/typescript/test/workflows.js";

const run = (tx: unknown, source: string) => new Function("tx", "abort", source)(tx, abort);

export const script = workflow({ run });
export const ask = query({ run });
export const roomy = workflow({
  limits: { valueBytes: 256 << 10, resultBytes: 256 << 10, cpuMs: 500, memoryBytes: 128 << 20 },
  run,
});

export const failUnless = workflow({
  run(tx: Transaction, key: string) {
    if (!tx.get(key)) throw new Error("not yet");
    tx.add(`${key}:runs`, 1);
  },
});

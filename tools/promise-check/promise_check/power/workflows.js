// Each step touches wide, small, deleted and shared keys, so `Load.expected_keys` can work out all
// of them from how many steps each client had acknowledged.
import { workflow } from "leaseflow";

export const step = workflow({
  limits: { keys: 256, cpuMs: 500 },
  run(tx, a) {
    const before = tx.get(`count/${a.client}`) ?? 0;
    tx.put(`count/${a.client}`, before + 1);
    tx.put(`wide/${a.client}/${a.n % a.slots}`, { n: a.n, pad: a.pad });
    for (let i = 0; i < a.small; i++) tx.put(`s/${a.client}/${a.n % a.slots}/${i}`, a.n);
    tx.put(`gone/${a.client}/${a.n}`, 1);
    tx.delete(`gone/${a.client}/${a.n - 1}`);
    tx.put(`account/${a.n % 5}`, (tx.get(`account/${a.n % 5}`) ?? 0) - a.n);
    tx.put(`account/c${a.client}`, (tx.get(`account/c${a.client}`) ?? 0) + a.n);
    return before + 1;
  },
});

import { workflow, abort } from "leaseflow";

// One general transaction. Every value names the job that wrote it, and the answer says what each step saw.
export const job = workflow({
  keys: (a) => a.steps.filter((step) => !step.hidden).map((step) => step.key),
  run(tx, a) {
    const saw = [];
    let isShort = false;
    for (const { key, verb, amount = 0 } of a.steps) {
      if (verb === "add") {
        tx.add(key, amount);
        saw.push(null);
      } else if (verb === "take") {
        saw.push({ n: tx.take(key, amount) });
      } else if (verb === "count") {
        saw.push({ n: tx.get(key) ?? 0 });
      } else {
        const old = tx.get(key);
        const n = (old?.n ?? 0) + amount;
        if (verb === "write") tx.put(key, { by: a.job, n });
        if (verb === "receipt") tx.put(key, { by: a.job, n, saw: [...saw, old ?? null] });
        if (verb === "delete") tx.delete(key);
        isShort ||= n < 0;
        saw.push(old ?? null);
      }
    }
    if (a.posts) {
      tx.emit("posts", a.job);
      const timer = { job: a.job, dueMs: tx.now + (a.job % 3000) };
      tx.schedule("ring", timer, { atMs: timer.dueMs, id: `timer-${a.job}` });
    }
    if (isShort || a.aborts) abort("saw", JSON.stringify(saw));
    return saw;
  },
});

// Counts its runs. One that is early counts for a thousand.
export const ring = workflow({
  run(tx, a) {
    const key = `rung/${a.job}`;
    tx.put(key, { by: a.job, n: (tx.get(key)?.n ?? 0) + (tx.now < a.dueMs ? 1000 : 1) });
  },
});

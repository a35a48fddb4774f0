import { workflow, abort } from "leaseflow";

// The check deploys this file again and again, with this line both ways. The bad deployment refuses
// picky arguments, and throws at fragile ones.
const isBad = false;

const args = {
  "~standard": {
    version: 1,
    vendor: "outside-check",
    validate: (value) => (isBad && value?.picky ? { issues: [{ message: "picky" }] } : { value }),
  },
};

function count(tx, key, job, by = 1) {
  tx.put(key, { by: job, n: (tx.get(key)?.n ?? 0) + by });
}

// One general transaction. Every value names the job that wrote it, and the answer says what each step saw.
export const job = workflow({
  args,
  keys: (a) => a.steps.filter((step) => !step.hidden).map((step) => step.key),
  run(tx, a) {
    if (tx.id?.startsWith("redo:") && !isBad) return count(tx, `redone/${a.job}`, a.job);
    for (let i = 0; i < (a.spins ?? 0); i++);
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
    if (a.posts) post(tx, a.job);
    if (isBad && a.fragile) throw new Error("fragile");
    if (isShort || a.aborts) abort("saw", JSON.stringify(saw));
    return saw;
  },
});

// Some look like those that `tx.schedule` makes up.
const timerId = (job) =>
  `timer-${job}${["", "-0123456789abcdef-0", "", "-0123456789abcdef-0-0123456789abcdef"][(job >> 1) % 4]}`;

function post(tx, job) {
  tx.emit("posts", job);
  const timer = { job, dueMs: tx.now + (job % 3000), picky: !isBad && job % 7 === 0 };
  const id = tx.schedule("ring", timer, { atMs: timer.dueMs, id: job % 2 ? timerId(job) : undefined });
  if (job % 3 === 0) scheduleAgain(tx, { job, id });
  // A picky timer may end without ringing.
  if (job % 6 === 2) tx.schedule("later", { job, id, mayBeForgotten: timer.picky }, { afterMs: 0 });
}

// This must throw, and change nothing. If it does not throw, or if it runs, that counts as early.
function scheduleAgain(tx, { job, id, mayBeForgotten }) {
  try {
    tx.schedule("ring", { job, dueMs: 2 * tx.now }, { afterMs: 0, id });
    if (!mayBeForgotten) count(tx, `rung/${job}`, job, 1000);
  } catch (error) {
    if (!error.message.includes("id_reused")) throw error;
  }
}

// The same from another transaction. Once the timer has rung, its id may have been forgotten.
export const later = workflow({
  run: (tx, a) => void (tx.get(`rung/${a.job}`) ?? scheduleAgain(tx, a)),
});

// Counts its runs. One that is early counts for a thousand.
export const ring = workflow({
  args,
  run: (tx, a) => count(tx, `rung/${a.job}`, a.job, tx.now < a.dueMs ? 1000 : 1),
});

# First pages of listings held up payments

**Found** by an independent stress check, which also found the cause of [an earlier failure](../generations-at-size.md#listings-starved-payments).
Beside 64 clients that asked for first pages, 30,000 payments a second had a p99 of seconds, or went unanswered. The same pages with a `start` did no harm.

**Cause.** A first page must show every acknowledged write, so it read every journal and wrote it back. Each worker did that for itself, so the store got each write-back once more for every worker.
A call that had waited a second stopped sharing, so that work grew just when the store was slow.

## Options

| Option | Verdict |
|---|---|
| Share the redo strictly, and rest longer | Kept as the fallback. It still grows with the number of workers. |
| Wait until each journal is trimmed | Not built. A trim comes over a second later, or waits for the archive, and each look brings a page of entries. |
| Ask each worker how far it has written back | Chosen |

## Fix

A reader asks the store where each journal ends, and [waits](../../crates/worker/src/reads/catching_up.rs) until its worker has written back that far. Meanwhile that worker uses the 50 ms interval of a busy one.
The reader redoes a journal only if its worker has ended, does not answer in 1 s, has failing write-backs, or gets no further in 2 s. Exports and backups do the same.

Two kindred reads had no bound. Up to 64 lookups of leases each read a whole journal at once, and a page with values read 128 to give as few as four.
They now [take turns](../../crates/worker/src/reads/turns.rs), paced by bytes, and a page reads about as many values as fit.

The same flood then left p99 at 48 ms, with nothing unanswered, on a shared machine. Half of the flood's own pages still timed out, since a group reads pages slowly while it is being written.

## Cost

A new frame between workers, from cluster version 24. Until then only the fallback is used. A first page takes about 50 ms more just after a write, and a second more while a worker is paused or cut off.

## Test

`first_pages_and_exports_have_every_write_and_leave_journals_to_their_workers`, `calls_that_come_during_the_work_share_the_next_round`, `lookups_of_leases_take_turns_at_the_journals`
and `a_page_of_large_values_reads_few_more_than_it_gives`. The planted bug is `reader-does-not-wait-for-write-backs`.

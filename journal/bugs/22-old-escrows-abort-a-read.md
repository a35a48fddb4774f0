# 22. Departed workers' escrows made a read of counters abort for good, as "an endless loop"

## How it showed

After 400 pods had come and gone, a workflow that only read 256 counters passed its CPU limit. The abort undid the merge, so the next did too.

## Cause

An escrow belongs to a worker's name, and stayed until its counter was next read. The merge ran inside `tx.get`, on the workflow's
clock. And a run stopped at the first counter whose escrows were missing, so N counters took N runs, each merging all before it.

## Fix

- Opening an escrow folds back up to four whose names are no longer members.
- A transaction counts its *chores*: the first use of each key, and each merge. The sandbox holds the ticks that come during
  a call of the transaction, and drops them if it was a chore. There are at most two for each key, so a loop earns nothing.
- A run that speculates goes on past missing escrows. So any number of counters takes three runs, and only those that are read are merged.

The abort had also kept the largest merge within a journal entry. [27](27-colliding-names-pass-the-key-limit.md) now does.

## Test

In `crates/engine/src/scripts/counters.rs`, `the_escrows_of_workers_that_have_gone_are_folded_back` found 9 escrows for 3 workers, and
`a_read_of_many_counters_finds_all_their_escrows_together` took 21 reruns. In `crates/runtime/tests/runtime/limits.rs`,
`time_spent_on_a_transactions_chores_does_not_count_and_its_other_time_does` passed the CPU limit.

## Cost

The request that opens a new worker's escrow may wait for one more claim.

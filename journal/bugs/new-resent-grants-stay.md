# Grants that were resent after their rows had gone stayed for ever

## How it showed

`tombstones_go_though_every_node_restarts_first` failed only within the whole suite. Alone it passed 28 times of 28.
It failed at once when the tombstones were given time to go before the restart, as one group's do on a busy machine.

## Cause

A client keeps its last reply's grants until the next reply, and resends them to a new leader. Below the low-water mark they create no row, but each is still an operand.
Those with a value were not counted as tombstones. That was hidden while every restart forced a compaction. It then showed in two ways:

- If they came before the checkpoint that follows a start, they stayed in a sorted run: 5 KB for 500.
- If they came after it, they stayed in the buffer. A listing copied only 84 names from there, and ended its page at the next. So an empty store gave empty pages with a `next`.

## Fix

They count as tombstones. And a listing whose window of the buffer ends before its page does widens that, so a page no longer depends on when checkpoints were made.

## Test

`grants_that_come_after_their_rows_have_gone_cut_no_page_short_and_go_too`, in `crates/store-node/src/table/replica_tests.rs`.

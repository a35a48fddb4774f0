# A long backlog was counted too high after a slow step

## How it showed

`a_long_backlog_of_dead_letters_is_counted_until_it_is_discarded` failed once on a very crowded machine. With store nodes paused during a burst, the
gauge said 334 for 300 letters. The letters themselves were right.

## Cause

A step that links new chunks is repeated if it times out. The repeat replaces their pointers, but not those that the first try had spilled into pages.

## Fix

An index remembers which of the latest new chunks went straight into pages, and a repeat leaves those out. If another worker links chunks between the
two tries, they can still count twice. That costs only a look, and the gauge's description says so.

## Test

`chunks_that_are_linked_again_after_they_have_spilled_count_once` in `crates/engine/src/queues/index.rs`.

## Cost

After a burst, an index holds some more names until its next new chunk. Indexes are not in backups.

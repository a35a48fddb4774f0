# A fork went unnoticed, and the only copy of a write was overwritten

## How it showed

Two ways were left over from [an earlier bug](new-fork-in-a-dropped-log.md#what-is-left), and an independent review of the known issues found that neither had a test. Both were reproduced in the simulation, and three more were found meanwhile.
In each, a leader is put back with its memory, and one follower has a write that was answered. Its log was replaced or added to, and workers were never told.

## Cause

| The follower | Was missed because |
|---|---|
| Was absent when the copy was made, and then back for a moment | Its return was never logged. |
| Fell silent just before the others restarted | They had forgotten all but 16 digests by the time of the note. |
| Had a log that ended at the very entry up to which its leader had dropped its own | It needed no snapshot, and there was no entry to compare. |
| Copied a peer's longer log while there was no leader | That compared only ids. Its last entries were then the next leader's own. |
| Differed only in the newest of the 16 entries that it showed | Its leader read one page, from the oldest. A page ends at 1 MiB, or where the entries in memory begin. |

## Fix

A snapshot is compared by [backlogs](../proving-a-history.md), and so is a log that ends where its leader's begins. A replica has a peer compare their last entries before it copies that peer's log. Every such comparison reaches the last id that both logs have.

## Test

In `simulation/resumed_leaders.rs`: the two that begin with `no_snapshot_overwrites`, `no_answer_rests_on_a_follower_whose_backlog_is_full`, `a_fork_is_found_in_a_log_that_ends_just_where_its_leaders_begins`,
`a_longer_log_of_another_history_is_not_copied` and `a_fork_is_found_beyond_the_first_page_that_a_leader_reads`.

## Cost

A new row in each table and a new command, from cluster version 23. [The rest](../proving-a-history.md#cost) is small.

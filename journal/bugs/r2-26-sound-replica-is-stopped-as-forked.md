# A sound replica was stopped as forked

## How it showed

CI failed in `a_store_whose_disks_go_back_one_after_the_other_is_a_new_incarnation`, though not in every run of its one seed. An independent review of the tests ran 300 seeds, and 23 failed.
After two disks of three had gone back, a replica stopped, and told the operator that it might hold the only copy of writes which it had never had.

## Cause

A heartbeat tells a follower of a commit before it has the entry. If that follower is then elected, openraft repeats the figure until it commits something itself. In plain Raft the winner has that entry. Here no disk had it any more.
Ids are ordered by term first, so to a follower with entry 13 of term 2, entry 29 of term 1 seemed to be in its log. It recorded that as committed and applied, and the next message contradicted it.

## Fix

A follower heeds a leader's commit only if the entry is [of that leadership](../../crates/store/src/raft/peer/append.rs). Those are the only ones that a leader commits by counting, so it has them.

## Why one seed ran in several ways

Tokio wakes the receivers of a watch channel in a random order, and at a new incarnation every worker's connection waits on one. The store's own channels now come [from the same runtime as openraft's](../../crates/store/src/watch.rs), which a simulation orders.
The crate's `clippy.toml` refuses tokio's channel and `futures::select!`, a lint refuses loops over hash tables, and a test refuses a `tokio::select!` that is not biased.

## Two suspicions that were wrong

**Replies after the second disk went back.** With node 0's restart put off by 500 ms, the script's count of replies failed in 32 seeds of 100. In each of six that were traced, they came from a group in which nodes 1 and 2 both had
all that node 0 had committed, and had elected a leader. That is an ordinary failover: until node 0 is back, nobody can know what it has lost. The groups that lacked entries answered nothing.
So the count is right only for a restart that is quicker than an election. A second script has the delay, and counts for each group.

**A snapshot that is installed late, and that a report leaves out.** The sign was an applied index that leapt to about 30 in a log of 12 entries. That is the cause above, and no snapshot was installed in those runs.
Nor could one do harm. Raft checks the sender's vote as it installs a snapshot, so it refuses one after a later vote. And the sender is answered only once the log shows the snapshot, so no report is below a promise.
With logs short enough to need snapshots, 100 seeds of 100 passed.

## Test

The same script, with 48 seeds. Without the fix, seeds 9, 27 and 39 failed. With it, 300 of 300 passed.
`no_group_that_has_lost_a_write_answers_while_the_second_old_disk_is_away` has the delay, and `a_seed_with_a_new_incarnation_replays_exactly` compares every log and the bytes that each node read.

## Cost

After an election, followers apply the last leader's final entries one round trip later. Nobody waits for that.

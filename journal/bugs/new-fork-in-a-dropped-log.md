# A leader that was put back sent a snapshot over the writes that it had lost

## How it showed

In the simulation. A leader was [put back with its memory](new-marker-as-old-as-its-disk.md), and went on in its term while the follower that knew better was down.
By the time that was back, the leader had dropped that part of its log. It sent a snapshot, and workers were never told of the loss.

## Cause

Both histories had the same ids, and the leader had no entries left to compare.

## Fix

The follower that has the first history is silent in the second. So once a voter has been silent for half a second, and lacks a commit, its leader [logs that](../../crates/store/src/rollback/forks/roll_call.rs),
with digests of the entries since its last answer, and later logs its return. Each table [keeps the last such note](../../crates/store/src/state_machine/attendance.rs) for each node, so it outlasts trims, elections and restarts.
A replica that is sent a snapshot [compares](../../crates/store/src/rollback/forks/absence.rs) before it installs it.

| Its log ends | In one history |
|---|---|
| Before the note | Its last entries agree with the digests |
| After the note | It has the note in that place, and has committed no return since |

Only what was really logged is compared, so no timing can make a healthy replica look forked.
[A running worker](../witnesses.md) finds the same fork much sooner, but none may be left that saw those writes.

A leader also [remembers what it has sent](../../crates/store/src/rollback/forks/sent.rs) to each follower, which is put back with the rest of its memory. A follower that still has its vote, and an entry of this term that it was never sent, has the other history.
That was the first fix, and tells nothing after an election. It was deleted when the note came, and restored when a check showed that a note alone misses a follower that was only just back:
`a_lost_write_is_noticed_though_its_follower_was_back_too_briefly_for_that_to_be_logged`. Tests of the note now replace the leader first, so that each guard is tested alone.

Two other ways were tried or weighed:

- **Every replica kept the digest of each entry** after dropping it. That took about 40 bytes an entry with no bound, or 3 GB a day at 1,000 entries a second, and a restart lost it.
- **A chained digest** would not do, since the follower's log may end at any entry, and a table cannot keep one for each.

## Test

In `crates/store/src/simulation/running_copies.rs`. `a_lost_write_is_noticed_though_a_resumed_leader_has_dropped_it_and_been_replaced` was expected to fail until the note was logged.
`a_follower_with_more_than_it_was_sent_is_noticed_though_its_leader_has_dropped_that` needs the check of the note's place, and
`a_lost_write_is_noticed_though_its_follower_was_already_absent_when_the_copy_was_made` that of a return. Three that end in `is_sent_a_snapshot_as_usual` show that a healthy follower passes.

## What is left

A note takes time to log. The fork is missed if no worker that saw those writes is running, the group has held an election or the follower has taken a later vote, and also either of these happened: the follower was absent when the copy was made, and was back for under a tenth of a second;
or every other replica restarted within half a second of the copy's going on, and it had logged over 16 entries by then.
[Backlogs](../proving-a-history.md) have since closed both gaps.

## Cost

One entry of up to 20 KB in each group when a voter falls silent, and a small one when it is back. Each replica keeps 4,096 digests in memory, or 160 KB. A leader hashes each entry once more for each follower.

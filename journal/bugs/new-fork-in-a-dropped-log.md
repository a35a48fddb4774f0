# A leader that was put back sent a snapshot over the writes that it had lost

## How it showed

In the simulation. A leader was [put back with its memory](new-marker-as-old-as-its-disk.md), and went on in its term while the follower that knew better was down.
By the time that was back, the leader had dropped that part of its log. It sent a snapshot, and workers were never told of the loss.

## Cause

Both histories had the same ids, and the leader had no entries left to compare.

## Fix

A leader [remembers what it has sent](../../crates/store/src/raft/peer/sent.rs) to each follower: the last id, and digests of what had no answer. That is put back with the rest of its memory.
A follower that still has this leader's vote, and whose log ends with an entry of this term that it was never sent, has the other history. It sets its data aside, and workers start afresh.
The vote matters, since a replica takes a later one before it copies entries from a peer. Logs are also compared before each snapshot, which could otherwise overtake a heartbeat.

## Test

In `crates/store/src/simulation/running_copies.rs`. Without the fix, `a_lost_write_is_noticed_though_a_resumed_leader_has_dropped_that_part_of_its_log` and
`a_follower_with_more_than_it_was_sent_is_noticed_though_its_leader_has_dropped_that` saw no new incarnation.
`no_snapshot_is_sent_over_a_fork` fails if logs are not compared before a snapshot.
A healthy node sets its data aside in `a_follower_that_never_answered_for_its_last_entry_is_sent_a_snapshot_as_usual` if nothing is remembered, and in
`a_follower_that_has_its_leaders_entries_from_a_peer_is_sent_a_snapshot_as_usual` if the vote is not checked.

## What is left

If the group holds an election before that follower is back, or the follower has taken a later vote, nobody can tell any more.
`a_lost_write_is_noticed_though_a_resumed_leader_has_dropped_it_and_been_replaced` shows it, and is expected to fail: the fix above does not reach it.

One fix was built, and not kept. Every replica kept the digest of each entry in memory, after dropping the entry, and any leader compared those.
It found the fork after a handover to a node that had never stopped. But that test still failed, since its next leader has restarted, and so did one in which both other nodes restart.
It also took about 40 bytes an entry with no bound, or 3 GB a day at 1,000 entries a second. With a bound, or on disk, it is only a longer log: the follower may stay away for longer still.

A chained digest would not do either, since the follower's log may end at any entry, and a table cannot keep one for each.
What was sent to a silent follower would have to be logged, and kept in the table. That was not built.

## Cost

A leader hashes each entry once more for each follower. A snapshot takes one more connection to begin.

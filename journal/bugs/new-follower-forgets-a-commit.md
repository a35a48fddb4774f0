# A follower that lost power forgot that a write was committed, and it was lost in silence

## How it showed

In the simulation. A leader committed a write with one follower, and was [put back with its memory](new-marker-as-old-as-its-disk.md). That follower lost power just after the answer.
If the entry took over 15 s to copy, the others went on without it. If the follower came back late, it dropped the entry, and workers were not told.

## Cause

Only the leader saved that the entry was committed, and it was the copy. On the follower, the entry looked like one that a deposed leader never got committed.

## Fix

A [second round](../../crates/store/src/rollback/second_round/mod.rs). An answer waits until a quorum's disks show that its entry is committed. So whichever minority is put back, some other node knows.
That node is waited for once it has been heard, and makes workers start afresh if it is heard too late. The round has its own connections, and leaves Raft's messages alone.

It would be cheaper to treat all that a follower has acknowledged as committed. But a leader sends an entry before its own disk has it, and of five replicas two are no quorum.
So ordinary crashes would make workers start afresh. That was not built.

## Test

In `crates/store/src/simulation/running_copies.rs`. These fail if only the leader saves: `a_quorum_saves_a_commit_before_it_is_answered`,
`a_write_that_is_slow_to_copy_is_not_lost_though_its_follower_lost_power_as_it_was_committed` and `a_lost_write_is_noticed_though_its_follower_lost_power_as_it_was_committed`.

Two other scripts had rested on their timing. `a_copy_of_a_running_node_loses_no_write_though_all_who_know_better_are_down` now lets its nodes start before it reads.
`nodes_that_went_on_by_themselves_serve_nothing_once_they_hear_of_the_move` no longer panics if it looks just as a node restarts, which its script allows.

The round also hid the planted bug `ack-before-fsync` from the seeded faults. A log syncs one commit at a time, so a node that has logged an entry in one has synced it before it acknowledges the next.
`a_quorum_saves_a_commit_before_it_is_answered` must now catch that bug, and the seeded faults must catch `ack-before-fsync-in-one-round`, which also takes the round out.

## Cost

Each answer waits for one more round trip between store nodes, and for a follower's second sync beside the leader's. In the simulation, a lone append takes 16.3 ms, and 14.3 ms if only the leader saves.
Between distant nodes a commit takes twice as long, and so does each page of a spread.
With all the fixes, on an idle machine, commits take [about 60% longer](costs.md) than at `7d5cfc5`, where it was a quarter before this one.
This fix alone was measured on a crowded machine, with its data in memory, in three alternate runs at 2,000 settles a second. Its p50 was 2.3 to 4.9 ms, against 2.5 to 3.4 ms.
The store took 681 to 759 µs a settle, against 573 to 675. On real disks the noise hid any difference.
On real processes with round trips of about 150 ms, reading a new key took about 1.4 s, against 0.5 to 1.1 s. No worker was fenced, under load or with a store node killed, since renewals do not wait for each other.
But timers and events there more often went round record groups that seemed not to answer, and a backlog of them took about 90 s longer to end. `faults:far-apart` with `--delay-ms 68` now gives up at its start, since
it allows a read 3.5 s. Given longer, it held. It holds as it stands, at 50 ms.
Followers sync up to twice as often. A leader has one more connection to each voter. The store's format is 19, for the new message.

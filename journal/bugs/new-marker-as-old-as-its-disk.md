# A node with an old disk and a marker just as old voted at once, and acknowledged writes were lost

## How it showed

It was a documented limit: a node must not return to a machine that had kept its folder and its marker, nor come back from a snapshot with its memory. In the
simulation, such a node and one that had missed a write elected a leader without it, even while the third node was up and had the write.

## Cause

A marker that fitted the disk was taken as proof, and no peer was asked. The first fix asked them only at a start, and waited 15 s at most. That missed a copy whose process *resumes*,
a peer that was heard from late, and one that could not be elected in time.

## Fix

- **Runs are numbered.** Each start saves a higher number, which the placement map then spreads. A starting node waits until some peer answers, and if any knows of
  a later run than its disk does, it goes on as if it had no marker. Each run also names the one that it follows. If any node is ever heard to know of one in between,
  this node drops its marker, makes the workers start afresh, and starts again.
- **A replica with a marker follows no leader from before the latest vote** of the peers that answer.
- **Nobody is elected over a peer that answers with a longer log.** The copy cannot tell that it is one. But the replica that would vote with it has missed those writes, so it has just
  started, or has had no leader for a second. Such a replica [asks its peers](../../crates/store/src/rollback/log_check/mod.rs) before it grants or counts a pre-vote.
- **If that peer is not elected within a second, its entries are [copied](../../crates/store/src/rollback/log_check/longer_logs.rs).** A longer log is no sign of a fault, and its node may never be able to lead,
  so to wait for it would turn one fault into an outage. But for entries that it knows to be committed, the wait has no limit. That costs nothing under ordinary faults,
  since no candidate that lacks one could win. If a page of its log does not arrive, it is asked for [in pieces](../../crates/store/src/rollback/excerpt.rs) of 1 KiB, which pass a wrong MTU.
- **That wait outlasts the peer's silence, and an operator can end it.** After 15 s, `status` names the peer. After `go-on-without`, workers start afresh and the group skips terms, as at a start.
- **A snapshot [says which log it was made of](../../crates/store/src/state_machine/history.rs)**, by the entries on both sides of its last 1,024 changes of leader. Its receiver checks those as it would a leader's entries.
- **A replica [remembers how far its log is committed](../../crates/store/src/raft/log/commit_index.rs).** That goes to the marker before an entry is applied, and to the disk with the next write,
  or within 200 ms. It used to be only in memory, so after a restart such entries looked like those of a deposed leader, and were dropped in silence.
- **A quorum [saves that before any answer](new-follower-forgets-a-commit.md).** Or a power cut just after the answer would make the only node that knows better forget.
- **A leader that resumes is [found out by its followers' entries](../../crates/store/src/rollback/forks/mod.rs).** It holds no election, and would log other entries under ids that it had used. So a follower begins each connection with
  digests of its last 16. A leader that has forgotten some of its own sets its data aside, and nothing is lost. If it has committed others already, or has been deposed, the follower's copy is the one that is set aside.
- **Whenever a log is contradicted, workers start afresh**, unless an operator had given up on that node. It used to be set aside with no word to them.

## Test

In `crates/store/src/simulation/markers.rs`. Without the fix, each of these lost an acknowledged entry:
`a_marker_vouches_for_nothing_if_a_peer_knows_of_a_later_run`, `a_later_run_that_is_heard_of_late_ends_the_trust_in_a_marker`, `a_node_with_a_marker_helps_elect_nobody_over_a_slow_peer_that_has_more`,
`a_peer_that_has_more_is_heeded_however_long_after_a_start`, `entries_are_copied_from_a_peer_that_has_more_and_cannot_lead` and `nobody_is_elected_without_entries_that_a_peer_has_checkpointed_and_dropped`.

And these never saw a new incarnation: `a_later_run_that_is_heard_of_late_makes_workers_start_afresh`, `a_leader_that_has_forgotten_what_it_sent_sets_its_data_aside` and
`a_follower_does_not_pass_other_entries_off_as_those_that_were_committed`. No test resumes a real process. They give its peers what it would have sent them.

In `running_copies.rs`, `a_copy_of_a_running_node_loses_no_write_though_it_cannot_be_fetched_from_who_knows_better` lost its write without the pieces, and
`an_entry_that_is_known_to_be_committed_is_awaited_however_long_it_takes_to_copy` without the commit index. Without that, `a_write_that_a_copy_of_a_running_node_has_lost_makes_workers_start_afresh` and
`a_lost_write_is_noticed_though_the_node_that_has_it_has_rebooted` saw no new incarnation.

A second review added three. Without its fixes, `a_peer_that_has_shown_a_committed_entry_is_awaited_though_it_falls_silent` lost its write,
`an_operator_can_end_the_wait_for_a_committed_entry_and_workers_then_start_afresh` served nothing, and `a_lost_write_is_noticed_though_the_others_have_dropped_that_part_of_their_logs` saw no new incarnation.

Without a second sync, `a_write_that_is_slow_to_copy_is_not_lost_though_its_node_lost_power_as_it_was_committed` lost its write, and
`a_lost_write_is_noticed_though_its_node_lost_power_as_it_was_committed` saw no new incarnation.

A third review found that a leader 100 ms or more from its quorum never counted as having a leader, and so kept the operator's word for as long as it led. After a later, ordinary failover,
it made workers start afresh and skipped terms. `a_leader_that_is_150_ms_away_forgets_whom_an_operator_gave_up_on`, in `long_links.rs`, failed before that was mended.

A review found that the first form of this fix could harm a healthy node in two ways:

- A leader contradicted an entry by its id alone, so a frame of zeros, which names every log's first entry, had the node set its data aside. It now sends the follower's own
  digest back. `a_frame_of_zeros_sets_no_data_aside`, in `crates/store/src/simulation/garbage.rs`, failed without that.
- [A second process with a live node's index](new-two-live-nodes-with-one-index.md) announced a run.

## What is left

[Running workers are now witnesses](../witnesses.md), so what follows needs every worker that saw those writes to be down or cut off too.
And a contradicted replica now [stops, and keeps its data](new-all-nodes-set-data-aside.md).

Suppose that a running node is copied with its memory, takes more writes, and is put back, while every node that has those writes is down. The copy and the nodes that are up have
seen just what they would if it had crashed when it was copied. They must serve then, or one dead node would make any restart an outage.
`a_copy_of_a_running_node_loses_no_write_though_all_who_know_better_are_down` shows it, and is expected to fail.

A peer that is only late is the same case until it is heard, however short the delay: whatever time they wait for it, it may take longer. Here it has 200 ms, or more if it is known to be slow. Once they have
committed something else, there are two histories with acknowledged writes, and one must go. That is then noticed if the peer knows that one of its entries was committed, knows of a later run, or has entries with the same ids as some that the leader still has.

If the copy was the leader, went on in its term, and has dropped that part of its log by the time that the peer is back, [its snapshot shows that](new-fork-in-a-dropped-log.md).

What a peer has shown is kept in memory. If every replica that it was shown to restarts while it is down, that is the first case again.

## Cost

A restart takes a second longer while some node is silent, or up to three if no peer was up at first. An ordinary failover is as it was. An election after a start, or after a second with no leader, takes about half a second longer
if a replica is silent, and a second or two longer if the longest log cannot win. If that log's node falls silent just then, it is waited for for 5 s, unless it has shown a committed entry that the candidate lacks. A node that can dial no peer follows no leader.
A copy raises its replica's term. So if two of five replicas are cut from the leader but not from the rest, the end of that cut may cost an election.
Each entry is hashed as it is logged, and a start reads each log's last 16. Each start makes every node save its placement map. That, and Raft's messages, have changed.
With more than one replica, each answer waits for a second sync. When that was the leader's alone, commits took about a quarter longer. It is now [a quorum's](new-follower-forgets-a-commit.md#cost), and they take [about 60% longer](costs.md).
Each commit writes the marker once more, in memory, and a log that falls idle is synced once more. A log's header has a new field, and a table a new row, which made the store's format 18.
A node that was given up on, and comes back with its folder, now sets that aside for a lost write that it had not yet checkpointed, too, or when it is sent a snapshot.

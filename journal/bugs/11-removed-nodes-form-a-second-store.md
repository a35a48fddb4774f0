# 11. Removed nodes that booted from old images went on committing after they had learned of the move

## How it showed

Three founders were replaced. Their old images then booted, with an old worker, while the real store was out of reach. They elected
leaders. Back in touch, each said "ready, has no replicas", and still acknowledged commits that the real store never saw.

## Cause

A replica that had moved away was only kept from campaigning. That is enough when a majority of its old peers have the move in their
logs. Here none had, so one that led went on leading.

## Fix

Once its node's placement map shows a committed membership without it, a replica only gives reports. It refuses requests, entries,
votes and moves, closes the connections that it has, sends no heartbeats, and drops its soft grants. The map holds only what
is committed, and a learner gets a vote only after its own map names it, so no replica that a group needs is turned off.

The workers of such nodes start afresh, as after any change of the store's incarnation: a group that starts with no leader and
no markers draws one, which the real store does not accept.

A review found two more ways in which the second store did harm after it had ended.

- **Images with their markers drew no incarnation**, so their workers went over to the real store with tenures that it had never given. Now a leader draws one if it hears of a
  committed move that its log has no trace of, and has had a quorum within three seconds. A worker that finds the real store first is served until that news arrives.
- **A node that was still a member kept the second store's log.** Both histories could elect one leader in one term, so Raft took their entries for the same. And a leader whose
  entries had *lower* terms made it panic. Now each election draws a 64-bit nonce, which is part of the id of every entry that its winner logs. A replica sets its data aside if a current leader's
  entry cannot be in one log with what it has applied. At first a group skipped up to 1,024 terms instead, so two histories still met once in 1,000, and always if the images had their markers.
  A leader that is put back with its memory holds no election, and [is caught by its entries' contents](new-marker-as-old-as-its-disk.md).

## Test

`nodes_that_went_on_by_themselves_serve_nothing_once_they_hear_of_the_move`, in `crates/store/src/simulation/revivals.rs`. Without the fix, the replies kept coming.
Beside it, `nodes_that_went_on_by_themselves_with_their_markers_make_workers_start_afresh` never saw a new incarnation. `a_member_that_went_on_with_removed_nodes_stops_that_replica`
kept its log with neither skip nor nonce, and panicked without the check. `a_member_that_went_on_with_removed_nodes_and_their_markers_stops_that_replica` kept it with the skip alone.

## What is left

While the old nodes are cut off from all who know, they serve, and those commits are lost. No rule can prevent that. Compare two runs:

1. Three nodes are switched off, and later on again. Nothing else ever happened.
2. They are switched off and imaged at the same point. They start, are replaced, and are destroyed. The images then boot, with their
   old settings, at the same time as in the first run. Nothing reaches them from any process that ran in between.

From the boot on, each node has the same disk, settings, clock and messages in both runs, so it acts alike in both. In the first, it must
serve: a store comes back from a full restart by itself. So it serves in the second.

Each way out changes one of those premises, and we weighed three:

| Way | Why not |
|---|---|
| Refuse a disk that has been idle too long | A young image passes, and a store that was off for long does not. No promise may rest on clocks. |
| Ask an operator after every full reboot | Every power cut becomes an outage until somebody wakes. |
| Ask a witness that is never rolled back | It must be outside the images, and then its loss stops every restart. An up-to-date `--stores` already is one, for those who keep it outside. |

`old_disks_revive_no_group_while_cut_off_from_all_who_know_of_the_move`, in the same file, shows it and is expected to fail.

## Cost

Each entry's id is 8 bytes longer, on disk and on the wire. Workers start afresh needlessly if a leader is cut off, replaced and back within three seconds.

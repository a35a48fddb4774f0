# A node with an old disk and a marker just as old voted at once, and acknowledged writes were lost

## How it showed

It was a documented limit: a node must not return to a machine that had kept its folder and its marker, nor come back from a snapshot with its memory. In the
simulation, such a node and one that had missed a write elected a leader without it, even while the third node was up and had the write.

## Cause

A marker that fitted the disk was taken as proof, and no peer was asked.

## Fix

- **Runs are numbered.** Each start saves a higher number, which the placement map then spreads. A starting node waits until some peer answers, and if any knows of
  a later run than its disk does, it goes on as if it had no marker. So a marker that was left behind is caught by any peer that saw the node run since.
- **A replica with a marker still takes a floor from the peers that answer.** It follows no leader from before their latest vote. For up to 15 s it neither campaigns
  nor votes for a log that is shorter than theirs. It cannot wait longer, since a longer log is no sign of a fault, and its node may never be able to lead.
  It stops waiting once no peer has shown that log for 5 s. At first 5 s was the whole wait. A change elsewhere shifted the second test's timing, and it failed: with syncs of
  590 to 628 ms, the peer was elected too late, and the write lost, in 10 runs of 20. Now it is in none.

## Test

In `crates/store/src/simulation/markers.rs`: `a_marker_vouches_for_nothing_if_a_peer_knows_of_a_later_run` and
`a_node_with_a_marker_helps_elect_nobody_over_a_slow_peer_that_has_more`. Without the fix, each read a journal that had lost its acknowledged entry.

## What is left

Suppose that a running node is copied with its memory, takes more writes, and is put back, while every node that has those writes is down. The copy and the nodes that are up have
seen just what they would if it had crashed when it was copied. They must serve then, or one dead node would make any restart an outage.
`a_copy_of_a_running_node_loses_no_write_though_all_who_know_better_are_down` shows it, and is expected to fail.

Three more cases are not caught, though a peer knows better. The checks are made at a start, so a copy whose process *resumes* makes neither. A peer that is heard from only after
others have answered is too late. And so is one that has the writes, knows of no later run, and takes over 15 s to be elected.

## Cost

A restart takes a second longer while some node is silent, or two if no peer was up at first. A replica that is behind is `catching up` for up to 15 s, and its group has no
leader for as long if the longest log cannot win. A node that can dial no peer follows no leader. Each start makes every node save its placement map, which has a new field.

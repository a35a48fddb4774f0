# Late news of an old disk undid `go-on-without`

## How it showed

`an_operator_can_give_up_on_the_only_copy` failed once, on a quiet machine. The operator had given up on node 0. Then node 1 logged `took part with an old disk`,
started again, and waited for node 0. Nothing was lost, but the store was down until the command was repeated.

## Cause

Node 1's disk was old, and its marker showed that in every group but the one that had taken no write. There it still vouched for the disk, so the node could yet be
[exposed by a later run](new-marker-as-old-as-its-disk.md). Clients pass on what they know of runs, and in 3 of 120 runs of the test its client knew of that one.
If the news came after the operator's word, the node dropped its marker, and forgot that word as it restarted.

## Fix

A disk that its own marker shows to be old in one of its groups is believed in none, just as if a peer had known of a later run at the start.
So every group waits for the operator, and later news changes nothing. The test that failed is as it was.

## Test

`a_later_run_that_is_heard_of_late_does_not_undo_going_on_without_a_node`, in `crates/store/src/simulation/markers.rs`. Without the fix, nothing was served once the news had come.

## Cost

While a peer is down, such a node also waits in the groups that had lost nothing.

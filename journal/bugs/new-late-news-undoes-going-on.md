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
So each of its groups waits for the operator, and it has no marker left to drop. The test that failed is as it was.

If the marker is as old as the disk, the node still takes part, and must restart when it hears better. So every node notes whom the operator has given up on, even if none of its
replicas is waiting, and [that one restart](../../crates/store/src/raft/context.rs) keeps the note. It does not outlive its occasion:

- It is in memory only. A crash, a reboot or any other fault forgets it.
- A node is struck off as soon as it answers.
- Only a replica that has a log heeds it, and only for a node whose silence is in its way.

A review found two crashes that then made a healthy disk look old:

- One as an erased replica moved back, with an empty log and its old mark. Only a log that has entries now counts.
- One between dropping uncommitted entries and writing the marker. That had always made one group wait. The mark is now lowered first.

## Test

`a_later_run_that_is_heard_of_late_does_not_undo_going_on_without_a_node`, in `crates/store/src/simulation/markers.rs`. Without the fix, nothing was served once the news had come.
`a_crash_as_an_erased_replica_moves_back_does_not_make_a_disk_look_old` and `a_crash_as_uncommitted_entries_are_dropped_does_not_make_a_disk_look_old` failed with its first form.

`late_news_of_a_marker_as_old_as_its_disk_does_not_undo_going_on_without_a_node` and `late_news_does_not_undo_going_on_without_a_node_that_has_no_replicas` served nothing without the note.
`a_node_that_was_given_up_on_is_awaited_again_once_it_has_been_back` fails if nobody is struck off.
`a_node_that_is_found_out_late_still_goes_on_without_those_that_were_given_up_on`, in `crates/store-node/tests/store/disks.rs`, has real nodes go through that restart.

## Cost

While a peer is down, such a node also waits in the groups that had lost nothing. Dropping uncommitted entries writes the marker once more.
After that restart, workers start afresh once more.

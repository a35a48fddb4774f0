# One node that was put back made all three set their data aside

## How it showed

Node 0 was [put back with its marker](new-marker-as-old-as-its-disk.md), node 1 had missed writes, and node 2 was away for a few seconds. In 17 runs of 21 every node
then set its data aside, though node 2 had a whole copy. Putting a folder back, as the runbook said, only had it set aside again.

## Cause

Nodes 0 and 1 went on in every group. In some, node 2's log was contradicted. In others it had the later term, won, and contradicted theirs. A fork was judged for one group, and condemned a whole node.
The note that condemned a folder went aside with it.

## Fix

| Path that set data aside | Now |
|---|---|
| A log is contradicted | That replica stops, and keeps its data. The node's others go on. An operator chooses. |
| The same, for a node that an operator gave up on, or a leader that only forgot entries | The replica stops. The node's data goes once no stopped replica's log is wanted, and a quorum of others has all that the rest committed. |
| Wrong bytes, or a table that does not fit its log | Only once the others serve without it, or a quorum of them has logs that reach what its marker shows to be committed. |
| Read errors for five minutes | As before, but a quorum of the others is enough. |

The note is renamed as its folder is set aside. One that is found while the others cannot spare the node is withdrawn, so a folder that an earlier version set aside can be put back too.

Options that were not taken:

- **Setting one replica aside.** A tier's groups share a log, so its entries would have to be copied out, and the copy could not simply be put back.
- **Saving that a replica has stopped.** It seemed that keeping that replica's history would take a second command, and that a restart would find the fork again. [Both were wrong](#the-stop-is-saved).
- **Waiting for a damaged log's last entry**, and not its last commit. After a power cut a leader often has an entry that nobody else does, and the store would stay down for it.

## Test

`a_replica_that_is_contradicted_keeps_its_log_while_the_rest_of_its_node_serves` and `a_node_that_is_given_up_on_keeps_its_data_while_another_group_needs_it`, in `simulation/markers.rs`.
On real folders, `tests/store/disks.rs` follows the runbook: `an_operator_can_keep_the_history_of_the_node_that_was_away`, `..._of_the_nodes_that_went_on`, `data_that_was_set_aside_can_be_put_back`
and `damaged_data_stays_in_its_place_while_it_may_be_the_only_copy`.

## Cost

A group with a stopped replica has one fewer to spare until an operator acts. A damaged node whose peer is down stays stopped, where it used to wait with an empty folder.

## An independent check

The scenario above lost no payment in 3 runs of 3 with real processes. New seeds found nothing: 900 that put a minority back, and 150 each of ordinary faults with and without witnesses.
The check did find [a fork that a snapshot overwrote](new-fork-in-a-dropped-log.md), now mended. By reading, it also found the hole below.

## The stop is saved

A fork that only its leader's memory showed was not found again once that leader had been replaced and the stopped node had restarted. A snapshot then took the place of that replica's data.
Any other fork was found anew at each restart, and made workers start afresh each time. The simulation showed both.

A replica now saves its stop under a key of its own beside its log's header, so it is erased or set aside with the log. It is written when a replica stops and read when one opens, and no commit touches it.
It is saved before workers are told, and again after, so a crash between loses neither. A stop with no writes at stake is not saved.

A replica that opens with a stop starts no Raft and gives no report, just as before the restart. It asks for the others' reports, and lifts the stop once each has an empty log, or is silent and has been given up on.
Emptying the others is how the runbook keeps one node's history, so that needs no new command. The usual startup check follows.

Options that were not taken:

- **Lifting it at `go-on-without` for any other node.** That is also said of a node that is merely dead, while the other history lives on.
- **Reporting while stopped.** Its log may be the longest, and the others would take it for a floor that they cannot reach.
- **A field in the header.** Every commit writes that, and its layout is frozen.

`go-on-without` for the stopped node is still only in memory. If that node restarts before it has set its data aside, the operator says it again, as its status asks.

The tests are `a_stop_outlasts_an_election_and_a_restart_until_its_node_is_given_up_on`, `a_stop_ends_for_good_once_every_other_replica_is_emptied` and `a_stopped_replica_makes_workers_start_afresh_only_once`, in `simulation/running_copies.rs`.

## A stopped replica that is moved away

A node erased each replica that had moved away at its next start, stopped or not. So `stores remove` and a restart lost what no operator had given up. The simulation showed it.

Such a replica is now kept, opened, and listed in its node's status, so that `go-on-without` ends it as it ends any other. The node's other replicas that have moved are erased as before.
Its stop is not lifted when the group's members are emptied, since the next start would then erase the only history.

Options that were not taken:

- **Refusing the move.** The group would stay a replica short until an operator came, and its leader need not know of the stop.
- **Setting the node's data aside.** That takes its sound replicas too.

Two things are left. No command puts such a replica's history back in service, though [one was tried](r2-27-moved-replica-cannot-be-put-back.md). And a replica whose group moves while its node is down is compared with no leader, so a fork in it is never found, and it is erased. That [has since been mended](new-replaced-node-is-erased-uncompared.md).

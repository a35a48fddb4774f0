# Nothing could put a stopped replica's history back in service once its group had moved

## How it showed

It was left over from [an earlier bug](new-all-nodes-set-data-aside.md#a-stopped-replica-that-is-moved-away). An independent review of the known issues found that it broke the promise that an operator can keep either history.

## Cause

The only way to choose one node's history was to empty all the others. After `stores remove`, that node is no member of the group, and has erased its other replicas, so emptying the others would lose those groups altogether.

## Fix

`leaseflow go-on-from INDEX` has each stopped replica of that node [take its group over](../../crates/store/src/rollback/forks/reinstating.rs). It logs a membership of itself alone, in a later term than the other history's, and spreads that with a new incarnation.
To the former members that is an ordinary move. They compare themselves, stop, and keep their data, so the choice can be undone. Once they have been given up on, healing or `stores balance` gives the group its other replicas.

| Option | Why not |
|---|---|
| Refuse to move a stopped replica | A fork may be found only after the move. |
| Lift the stop once every member is emptied | Three whole nodes may have all the copies of some other group. |
| Keep two former members as voters | They have a majority and a leader of their own, and would go on serving the other history. |
| Skip as many terms as `go-on-without` does | The other history would look given up, and three nodes would set their data aside at once. |

## Test

`simulation/reinstatements.rs` has the whole procedure, a change of mind, and power cuts in the middle. `a_stopped_replica_that_an_operator_chooses_leads_its_group_for_good` uses real folders.

## Cost

One more command, which needs cluster version 23. The group has one replica until the operator has freed the other nodes.

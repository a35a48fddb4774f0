# 37. Two dead store nodes could not be replaced

## How it showed

With two of five replicas dead, `replace` and `add` said to remove the other dead node first, and `remove` said to add one first.

## Cause

The plan needed every node that was to keep replicas to answer, only to learn its zone.

## Fix

A node that is down keeps its replicas and gets no more, and the command says so. It is still refused, with nothing changed, if a node to be added is down, if the
nodes that are down leave a group no majority, or if only they have room for a removed node's replicas.

Each node's zone is in the placement map beside its address, so the plan knows a dead node's too.

## Test

`two_dead_nodes_of_five_are_replaced_in_turn`, in `crates/store/src/simulation/operators.rs`, was refused without the fix.
`a_removal_that_only_a_dead_node_has_room_for_is_refused` guards the other side. `no_replica_is_moved_into_the_zone_of_one_that_is_down` failed while that zone was unknown.

## Cost

The placement map has a new field.

# A spread was refused for good after a replacement was stopped

## How it showed

Seed 0 of `seeded_spreading_never_costs_a_right_answer` got stuck, once [a change to routing](new-lost-parent-hides-its-children.md) had shifted its timing. Every spread failed, on a sound store.

## Cause

A command was to replace one node with another that had been removed before, and was stopped before it moved anything. Its aim stayed.
A spread keeps to the aim, and off removed nodes. That left fewer nodes than a group has replicas.

## Fix

[The spread](../../crates/store/src/control/splits/operator.rs) then takes aim afresh, at the nodes that have replicas, as `stores balance` does.
If a removed node of that aim is down, it is still refused, and now says to run that command. A first version went on then too. But it was slow with that node
silent, and `a_command_that_was_paused_as_it_began_refills_no_node_that_was_removed_meanwhile` ran out of time.

## Test

`a_spread_goes_on_after_a_command_that_was_to_bring_a_removed_node_back_is_stopped`, and that seed, unchanged.

## Cost

If such a command is still running, and has moved nothing yet, it fails and says that a later one has taken over. Before, the spread failed.

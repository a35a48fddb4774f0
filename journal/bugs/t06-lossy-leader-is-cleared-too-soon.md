# T6. A node that lost a quarter of its packets was now and then taken for sound

## How it showed

`a_leader_that_loses_a_quarter_of_its_packets_gives_way` failed on seed 248, with two elections in 12 s. Its one-way twin failed on seed 257, where `status`
blamed the links between nodes, and named a sound one.

## Cause

The tests are right. A suspect was cleared after ten timely rounds, which a lossy link often has by chance, and it then took five late rounds to suspect it again. So each
observer spent a good part of its time not suspecting. If the new leader did so for three seconds, it gave the group back. If most observers did at once, the advice changed.

## Fix

Flap damping. For three seconds after a node is cleared, which is as long as it waits for its groups, one late round makes it a suspect again. It then takes three seconds to clear, and not one.

## Test

`a_node_that_is_late_again_just_after_it_was_cleared_is_suspected_at_once_and_for_longer`, in `crates/store/src/net/detector/mod.rs`, failed without the fix.
The two simulations are unchanged. SWEEP

## Cost

A node that has flapped leads again up to two seconds later.

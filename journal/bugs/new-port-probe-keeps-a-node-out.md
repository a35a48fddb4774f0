# The check that a port was free could keep the node from it

## How it showed

Once, on a very crowded machine, a test's first store node exited with 1 at its first start. Its last words were lost, so this cause is inferred.

## Cause

`Cluster::up` listens on each port for a moment, just before it starts the node. A child that another test is spawning then has a copy of that socket
until its `exec`, which may come after the node has tried to bind.

## Fix

The probe binds and does not listen. That still fails beside a listener, and stops none.

## Test

`a_probe_finds_a_listener_and_is_in_the_way_of_none` in `crates/cluster/src/ports.rs`. It shows the property, and not the race.

## Cost

None

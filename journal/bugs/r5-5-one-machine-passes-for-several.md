# One machine passed for several clocks

**Found by** an independent check of time, queues and layers.

**How it showed.** In three ways. Two workers with different addresses on one machine ended the wait after a restart. Three store nodes on a paused machine outvoted a right worker. And a machine that booted an hour slow believed itself once a second had come and gone.

**Cause.** Workers were counted by address, and store nodes not by machine at all. A host still counted as heard for 10 s after its word had left the upper bound.

**Fix.** Workers and store nodes give their boot ids, as [the rule](../known-time.md) describes. A host is heard only while its tenure is live. The simulation had a fourth way: a paused store was believed as soon as the right worker left. So a time that was borne out, and is ahead of the store's, now counts for ten minutes, as a denial does.

**Cost.** With most store nodes on one machine, one wrong worker of two makes deadlines `unavailable`, where it was outvoted. Each answer to a probe is 8 bytes longer.

**Tests.** `tools/sim/src/clocks/votes.rs`, and `nodes_are_apart_unless_one_machine_may_have_most_of_those_that_are_heard`. The planted bugs are `addresses-pass-for-machines`, `host-that-left-is-still-heard` and `nodes-of-one-host-outvote-a-worker`.

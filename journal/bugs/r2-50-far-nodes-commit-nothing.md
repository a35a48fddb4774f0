# Store nodes that were 200 ms apart committed nothing

**Found by** a test of slow links, and [left open then](new-far-store-nodes-commit-nothing.md).

**Cause.** openraft takes a proposal only within 250 ms of sending something that a quorum has answered. That is deliberate upstream, and no setting changes it while Raft runs.

**Fix.** openraft does let us give it a clock. Each of [its instants](../../crates/store/src/raft/clock.rs) now carries a *stretch*, which multiplies every time that is counted from it.
The stretch is 1 until the round trip to a replica's nearest quorum reaches 100 ms, and then one for each 75 ms. It goes by the least of three probes, so a stall is not taken for distance.

| Option | Why not |
|---|---|
| Count the lease from the answer | It means keeping a fork of openraft, and followers would still time out between heartbeats. |
| A long lease, and an election timer of our own | Every kind of failover would be written again. |

In the simulation, a store that was running committed at round trips of 400, 800, 1,200 and 1,800 ms, and not at 2,200, where probes time out and no node is ready.
A new one started, failed over and moved at 220, 300 and 600 ms. At 1,000 ms it was not ready within the 20 s that it was given. The warning about distance is gone.

**Cost.** While its quorum is far, a replica takes as many times longer to replace a silent leader. No format changed.

**Tests.** `nodes_that_are_300_ms_apart_commit`, `nodes_that_are_further_apart_elect_commit_and_move_too` and `timeouts_grow_with_the_distance_and_shrink_again`.

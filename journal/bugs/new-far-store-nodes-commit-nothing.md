# Store nodes that are 200 ms apart commit nothing

## How it showed

With every packet between store nodes delayed, commits were only slower at round trips of 80 and 150 ms. At 200, 300 and 600 ms they stopped, for as long as the delay lasted.
At 240 ms a new cluster never served. Yet `status` called every node ready, and no log said why. Nothing was lost, no answer was wrong, and it served again as soon as the delay ended.

One slow node does no harm, since the other two are a majority. One slow node beside a dead one does.

## Cause

openraft takes a proposal only while its leader has a lease, which lasts 250 ms from when the last answered message was *sent*. So on a longer round trip the lease is over
before it begins. The [proposer](../../crates/store/src/raft/replica/proposer.rs) waits for an answer that is under 200 ms old, so that it is not turned down.

## What is left

It was [fixed later](r2-50-far-nodes-commit-nothing.md), and the rest of this entry is from before that. The lease is also the longest election timeout, and cannot be changed while Raft runs. Two things were tried, in the simulation:

- **Proposing at once.** At 220 ms Raft turned nearly all down, and no call ended in 30 s. At 300 ms none ever did.
- **A lease of 1 s.** It then committed at 300 and 600 ms, but a move never ended at 600 ms, and nothing committed at 1.2 s. And a failover from a silent leader could outlast a call, so
  `a_call_outlives_a_leader_that_goes_silent` failed. That test passes with 500 ms, which would only move the limit to about 450 ms. Its cost to real failovers was not measured.

A fix would count the lease from when an answer *comes*, and keep several heartbeats in flight. That is a change to openraft, and has not been tried.

Nothing here is safe because of that lease: no read uses it, and no promise depends on clocks. But openraft 0.10.2 has no way round it. Every write and change of
membership goes through one check, which no setting turns off, and the lease is always `election_timeout_max`. Two other ways were considered, and not tried:

- **A long lease, with our own timer for elections.** Retries after a split vote are drawn up to the same setting, so every kind of failover would have to be done again by us.
- **Answering heartbeats in the follower's place.** The leader's whole idea of whether it has a quorum would then be false.

Meanwhile a leader that has been stalled like this for four seconds logs `nothing can commit`, and why. `status` says the same, and that node is not ready.
It still exits with 0, as it does with no majority. A group that is asked nothing does not notice.
At first the warning counted time with no majority too, so one late answer after an outage set it off. Now the majority must have been slow for all four seconds.

## Test

In `crates/store/src/simulation/long_links.rs`, `nodes_that_are_300_ms_apart_commit` is expected to fail. `nodes_that_are_150_ms_apart_elect_commit_and_move` shows what works.
`status_says_so_while_a_leader_is_too_far_to_commit` and `a_majority_that_was_lost_is_not_called_far_when_its_first_answers_are_late` are beside them.

## Cost

Such a leader's `/readyz` fails while the delay lasts. No format has changed.

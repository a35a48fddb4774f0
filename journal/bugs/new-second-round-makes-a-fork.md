# The second round made a healthy node set its data aside

## How it showed

In a review of [that round](new-follower-forgets-a-commit.md), and then in the simulation, with five replicas and nothing but cut links. It was never released.
A leader logged an entry on two nodes. A rival was elected, and logged another in its place. The first was elected again, and committed its old entry. That is figure 8 of Raft's paper.
The second round told the other node so before Raft had given it the new vote. It then heard from the rival, took that log for a fork, and set its data aside. Workers started afresh.

## Cause

A replica takes it for a fork if a leader that it would follow contradicts a committed entry. Raft gives it the vote of whoever committed the entry first, and the second round has no vote.

## Fix

Only an entry that was applied before any later vote [has a second round](../../crates/store/src/raft/replica/proposer.rs). It was committed in its own term, so every later leader has it.
Any other gets no answer. Its clients send the same again, as after any change of leader.

## Test

`an_entry_that_is_committed_in_a_later_term_makes_no_fork_of_a_term_between`, in `crates/store/src/simulation/running_copies.rs`. Without the fix, node 1 set its data aside.

`seeded_ordinary_faults_never_pass_for_a_fork` looks for others like it, with three and five replicas: cuts just as elections are won, crashes, power cuts, slow disks, handovers and moves.
Each millisecond, it checks that no disk shows a commit that a leader it would follow contradicts. Without the fix, about one seed in five fails.
It also checks that workers never start afresh, but only in the seeds that move no replica. In the others they may, though nothing is lost.

## Cost

A request that a deposed leader applies only after its next vote is sent again, where it used to be answered.

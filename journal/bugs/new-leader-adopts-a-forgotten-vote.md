# A leader that was shown a vote for itself, which it had forgotten, never served again

## How it showed

It was found by reading, and then in the simulation. A node stands for election, gets one vote, and loses its disk while that voter is down. With five
replicas it catches up without hearing of this, and may later win the same term. Once the voter was back, the group had a leader that served nothing, and was not replaced.

## Cause

The voter turns the leader down, and shows its later vote. openraft adopts that, but steps down only for a vote that names another node. If the vote was
committed, it even leads by it, with no election, and so logs entries under another history's ids.

It used to take a later term. [The nonce](11-removed-nodes-form-a-second-store.md) made half of the votes in the same term later too.

## Fix

An answer's vote that names this node, and is later than its own, reaches Raft as a vote for nobody in that term. So it steps down, and stands again.
That holds for the answers to appends, snapshots, votes and pre-votes.

## Test

`a_leader_that_is_shown_a_vote_for_itself_that_it_has_forgotten_stands_again`, in `crates/store/src/simulation/forgotten_elections.rs`. Without the fix, no call was answered.
It gives the voter such a vote, and covers only the answer to an append.

## Cost

One election, when that voter comes back.

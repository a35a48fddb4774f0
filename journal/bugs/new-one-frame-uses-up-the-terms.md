# One frame with an absurd term stopped every store node, for good

## How it showed

A fuzzer that makes well-typed messages, with numbers at the ends of their ranges, ended in openraft's `Raft term exhausted`. On real
processes, one heartbeat with the term 2^64 - 1, sent to one follower, killed two of three nodes. After a restart all three were dead.

## Cause

Raft adopts any later term, saves it, and passes it on. The next election adds one to it.

## Fix

A term that is over 2^32 ahead of a replica's own costs its sender the connection. That holds for appends, snapshots and votes, and for the
answers to each. A fixed ceiling would only move the end, since the election after it would be refused. A group skips at most 2^20 terms at a time.

At first the reports that a starting replica asks for were not checked, and it took such a term from one. Its own term is a poor measure there, since its disk may be empty.
So a report is now left out if its term is over 2^32 ahead of every other, the asker's included. Its node counts as silent. An empty disk that has only one peer to ask must still believe it.

## Test

`no_peer_can_use_up_the_terms`, in `crates/store/src/simulation/garbage.rs`. Without the fix, the frame was accepted.
In `nor_does_a_node_that_starts_take_such_a_term_from_a_report`, beside it, the node had saved the term and stood for election.

## Cost

None.

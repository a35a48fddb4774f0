# An absurd index in a Raft message crashed the node that heard it

## How it showed

A proxy changed one number in some of the frames between store nodes. Nodes aborted with openraft's `u64::MAX has no next log index`,
whether it changed requests or answers. They came back at a restart.

## Cause

A follower checked the order of a request's entries, but not how far they reached. A leader believed whatever position a follower named.

## Fix

A request with an index over 2^63 costs its sender the connection. So does an answer that reaches beyond its request, or hints at such an index.

A position that is possible, and contradicts what a follower has applied, still makes that set its data aside. It cannot be told from
[a group that went on without it](../../crates/store/src/raft/peer/validator.rs), and nodes trust each other.

## Test

`no_peer_can_name_an_index_that_has_no_next`, in `crates/store/src/simulation/garbage.rs`: without the fix, the request was answered.
`a_follower_is_not_believed_about_more_than_it_was_sent`, in `crates/store/src/raft/peer/append.rs`, is for the answers.

## Cost

None.

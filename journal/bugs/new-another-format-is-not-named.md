# Two refusals of another format did not say so

## How it showed

This version was run against the last, both ways and on both stores. Every folder, database and peer was refused and left untouched. But `dev`
said that its folder "already holds a store node; start it", and store nodes of two versions logged only that the other "answers late or not at all".

## Cause

`dev` takes a folder with no cluster that it can read for a new one, and creating a node did not look at what was in its way. Nothing logged the
reason that a node is given when its greeting is refused.

## Fix

Creating a node reports another format as starting one does. Gossip logs each reason once. And a status without `id_date_ms`, as the last version
gives it, is read, where `status` had said that it was "not a Leaseflow node".

## Test

`a_folder_of_another_format_is_refused_and_left_alone` in `crates/store-node/src/folder/identity.rs`, and
`a_store_node_says_why_a_peer_of_another_version_turns_it_away` in `crates/cli/tests/end_to_end/operations.rs`.

## Cost

None

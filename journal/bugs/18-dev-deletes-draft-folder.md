# 18. `dev --dir X` and `store --create` deleted a user's own `X/draft`

## How it showed

A folder named `draft` in the data folder was gone after the first start, with no word.

## Cause

A node is built under another name and then renamed, and what a crash left under that name is deleted first. The name was `draft`.

## Fix

It is now `.leaseflow-store-draft`. A user's own `X/data` was already refused and left alone, but as "already holds a store node".
The error now says that it is in the way.

## Test

`creating_a_node_deletes_nothing_of_the_users` in `crates/store-node/src/folder/only_copy.rs` found the user's file gone.

## Cost

None.

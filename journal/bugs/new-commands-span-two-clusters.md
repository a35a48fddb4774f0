# With a worker of another cluster among its URLs, a command did half of its work there

## How it showed

`--url` named one worker of each of two open clusters. `import` put 2,451 of 5,000 keys in the first and the rest in the second. `each` paid 2,500 drivers in each.
Both exited with 0. Any other command went to whichever answered first.

## Cause

A client took all its URLs for one cluster's. An import's epoch told it nothing, since another cluster's looks like that of a later import.

## Fix

A worker names its cluster when a connection is upgraded. A command with several URLs asks them all first, and refuses if two differ.

It cannot tell a worker that is silent for a second just then, or a cluster that was given the same id. The SDKs do not ask.

## Test

`a_command_refuses_the_workers_of_two_clusters`, in `crates/cli/tests/end_to_end/lifecycle.rs`. Without the fix the import exited with 0.

## Cost

One more connection to each URL, and a second's wait if one of them is silent.

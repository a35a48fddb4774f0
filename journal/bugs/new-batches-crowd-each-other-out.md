# `import` and `restore` failed if their link slowed so much that no batch got through

## How it showed

An import through three workers failed 30 s after its link went from 400 Mbit/s to 2. So did `restore --parallel 24` on going to 3. Both also failed when it was the store nodes' links that slowed.

## Cause

Up to 24 MB were in flight, and shared the link with their own copies. A batch that ran out of time was [sent again](new-bulk-commands-on-a-slow-link.md) only if another had got through meanwhile, and none had.
A batch of a restore has no id, so one that has not run is refused, and not `unknown`. It was then never sent again.

## Fix

A batch that runs out of time beside others is sent again, and by itself if none got through. Those that were crowded out may still be on their way to the store, so they are given time to drain at 1 Mbit/s.
A batch that fails by itself after that, or that finds the cluster unavailable, ends them all. Ids, dates and epochs are as they were, so [a late batch](06-late-import-batch.md) still undoes nothing.

Both commands now get through when their own link goes to 2 Mbit/s. An import does when each store node's goes to 5, though a worker was fenced four times.

## What is left

With each store node's link at 2 or 3 Mbit/s, both still failed, after 160 to 280 s. Workers were fenced meanwhile, up to 15 times, and the links stayed full for longer than the batches earned.
The command hears only timeouts, as from a store that is down, so a longer wait would be paid in every outage. Workers would have to tell it of their progress, which [they now do](r2-50-import-gives-up-while-draining.md). It says that it failed, and may be run again.
At 3 Mbit/s, an import gave up after 259 s, and a small one got through 78 s later.

## Test

In `crates/cli/src/data/window.rs`, `batches_that_crowd_each_other_out_so_that_none_gets_through_are_sent_by_themselves` and `batches_wait_for_workers_to_drain_those_that_were_crowded_out` lost batches without the fix.
`batches_wait_for_workers_that_drain_very_slowly` is expected to fail. It gives up when real processes do, but it is only a model: its cluster looks just like
the silent one of `a_cluster_that_is_down_or_never_answers_is_given_up_on`. A fix must add some sign of progress to it.

## Cost

A cluster that is down is given up on after two timeouts, where it was one. One that is silent gets 8 s more for each megabyte in flight: about five minutes in all with three workers. Ctrl-C is as quick as before.

# `backup`, `export` and `import` ran out of time on a slow link, though they were making progress

## How it showed

With each store node's link at 25 Mbit/s, a backup just after large commits said that no snapshot was taken in time. An import of 48 MB through three workers
failed after 48 s. A restore of what it had loaded took 162 s, and put 1,753 MB on the links.

## Cause

A snapshot had to write back every journal within the call's timeout, and each page of its scan had 30 s. An import sent 24 batches of a megabyte at once, which all had
one timeout to share the link in. Each was also sent again to another worker after 1 s, which then had to fetch its keys.

## Fix

The store's calls fail only when they stop making progress, so a snapshot bounds [how long they have been failing](../../crates/worker/src/reads/outage.rs). If the write-back
is still under way at the timeout, the answer begins, and heartbeats fill the wait. Batches have [a congestion window](../../crates/cli/src/data/window/mod.rs), and a first try that
is longer by their size. That import now takes 39 s, and a restore of all of it 59 s and 466 MB.

At first that try was 9 s for a megabyte on any link, and doubled. An import then failed if three of four workers froze under it, where it had taken 8 s. So
it [goes by the last batch](../../crates/client/src/pace.rs).

A link that slowed abruptly still found more in flight than could cross in one timeout, and shorter first tries added copies. From 400 Mbit/s to 3, an import
failed every time. So a batch that runs out of time goes back to wait for room in the window, under the same id, if another has got through slowly meanwhile.

The wait for every worker to enter the snapshot is still bounded by the timeout, since that includes the wait for a turn. At 10 Mbit/s, just after workers had been
fenced with commits of 16 MB in flight, a backup was refused so, and the export that followed succeeded.

## Test

`a_snapshot_waits_beyond_its_timeout_for_a_slow_store_but_not_for_one_that_fails` in `crates/worker/tests/worker/http.rs`, whose export was refused.
`no_batch_runs_out_of_time_behind_others_on_a_slow_link` is in `window.rs`, and so is `a_link_that_slows_abruptly_fails_no_batch_but_one_that_stops_does`, which lost batches without the repeat.
In `a_batch_is_given_little_longer_than_the_last_one_took`, in `crates/client/tests/faults.rs`, it was given 6 s after one of 9 ms.

## Cost

An import or a restore takes a few round trips to reach its full pace. Before it tries another, a batch waits for a frozen worker for 1 s and four times what the last one took, or up to 9 s
if it is the first. Batches then find that worker out one after another, so that import with three frozen takes 8 to 14 s.
A link that slows abruptly gets a few copies of the batches in flight. Going from 400 Mbit/s to 10 added 5 s to an import. Going to 3, much of one timeout is spent on copies.
If no batch at all got through in that time, as when going to 2, it still failed. That was [fixed later](new-batches-crowd-each-other-out.md).

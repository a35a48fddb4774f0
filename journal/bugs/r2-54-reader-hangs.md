# Readers waited for good

## How it showed

Independent checks of the clients and of overload found four hangs. A reader of the feed stayed at a worker that was cut off. The SDKs never opened the feed of a slow archive. Sixteen readers that had stopped reading kept all others out. A dry run did not leave a worker that was cut off.

## Cause

The feed asked the store with no bound, while its heartbeats went on. Each SDK call began again with a second of patience. A reader kept its place for as long as its connection. A dry run is a POST, and so was not repeated.

## Fix

The feed breaks off after ten seconds with no answer from the store. The SDKs remember the patience that opening it has needed. While every place is taken, a reader that has not read for five seconds is broken off. Dry runs and acknowledgements go on to another worker. A reader that meets a hole in a timeline that has ended gets a gap.

A reader by plain HTTP must now resume after a long outage of the store, as the SDKs do.

## Test

`crates/worker/tests/worker/feed.rs`, `a_dry_run_leaves_a_worker_that_does_not_answer`, and the tests of loops in each SDK, whose patience the feed shares.

# Requests that have started time out behind a saturated journal

## How it showed

About one simulator seed in 30,000 fails on progress, such as 20270125144. So did 14 of 400 runs of four such seeds' clusters with other workloads and faults: a request
timed out with no fault, or a backlog drained too slowly. Each cluster has a worker with one append in flight, and entries of under 30 bytes. No flag sets either, and with the
real 8 and 1 MiB all 400 pass.

Large writes on a slow link saturate a journal with the real limits. In a script, 1,000 requests that each write 64 KiB come at once to a worker that can append 20 Mbit/s. Of those,
400 commit, 113 are answered `overloaded`, and 487 time out as `unknown`. With 300 requests, or at 80 Mbit/s, all commit.
On real processes, with 20 Mbit/s for all that was sent to the store nodes, 547 to 944 of such a burst timed out, and the worker took two minutes to catch up.

## Cause

A burst starts before its pace is known, and [only a job that is still queued](t07-a-long-burst-times-out-with-no-fault.md) is refused for being late. None starts while the journal is behind, but that is
measured in entries and bytes, and those that have started still run. So 41 MB waited for a link that carries 25 MB in a request's time. A job that has run cannot be refused, since it may commit.

## What is left

It is not fixed. No answer is wrong, nothing is lost, and the backlog drains. A fix would bound the journal by the time that it takes to drain, hold back jobs that are ready, and refuse
them when they are late. That is a new flow control on the path of every commit, which must tell a slow link from a failover, and it has not been tried.

Letting small entries grow while the journal is behind might make those seeds pass, but would change nothing for a real worker. The simulator's checks are as they were.

## Test

`a_burst_that_is_too_large_for_the_link_to_the_store_is_refused_and_does_not_time_out`, in `crates/engine/src/scripts/overload.rs`, is expected to fail.

## Cost

None.

# 41. A worker that could not load the code was given hot keys, and kept them

## How it showed

A worker that was short of timers never became ready. A busy neighbour shed keys to it, and every request for those keys
timed out from then on, at any worker.

## Cause

Only the shell knew that it had no code, and it turned away only clients. Forwarded jobs gathered their keys, and
then pinned them while they waited for an executor. Having run nothing, the worker also looked idle.

## Fix

The engine knows whether its tenure has code. If not, it answers a forward as not run, before it asks for any key.
Its load report says so too, so nobody sheds keys to it, even when leaving.

## Test

In `crates/engine/src/scripts/deploys.rs`, `no_key_is_shed_to_a_worker_with_no_code` saw the key move, and
`a_worker_with_no_code_turns_forwarded_work_away_and_takes_no_key` saw the work taken.

## If it was the oldest

Then it was also the sweeper, and refused its own steps. So the events and timers in a dead worker's outboxes were never delivered: 3 of 90, on real
processes. The sweeper is now the oldest of the workers that serve the newest code. `a_worker_with_no_code_is_not_the_sweeper_though_it_is_the_oldest`
is beside the other two, and saw that worker sweep.

## Cost

One more byte in each message between workers.

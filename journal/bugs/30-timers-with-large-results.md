# 30. Timers with large results fenced one worker after another, for ever

## How it showed

512 timers, each with a legal result of 250 KB, all ran. From then on an idle cluster had a worker fenced every few seconds, even after a restart.

## Cause

One step removed a whole batch, and wrote every outcome again to unpin it. No store takes an entry that large, so the journal stalled, and the
timers stayed queued for the next worker.

## Fix

The worker has just seen each outcome, so it removes the timers in steps of about 2 MiB of them, one after another. Before-images at most double that.

## Test

`timers_leave_their_queue_though_their_outcomes_would_not_fit_in_one_entry`, in `crates/engine/src/scripts/timers.rs`: the timers were still queued.
([The bound on a run's entry](27-colliding-names-pass-the-key-limit.md) by then refused that step, where it used to stall.)

## Cost

A batch with large results takes several steps to remove.

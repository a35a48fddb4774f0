# 52. `backup`, `export`, `keys` and `dead-letters` waited for ever on a frozen worker

## How it showed

With `--timeout-ms 5000`, a backup was still waiting 75 s after its worker was paused.

## Cause

Only the head of an HTTP answer was timed.

## Fix

Each silence within a body is bounded by the timeout, and is counted only while the command waits for it. An honest scan can be silent for any time,
since a page may take 30 s and any number of pages may be empty. So the client asks for heartbeats: blank lines, which it drops, or empty sections in a backup.

## Test

`a_worker_that_freezes_within_an_answer_is_given_up` in `crates/client/tests/faults.rs`. Without the fix its first call never ended.
`a_scan_that_waits_for_the_store_is_not_taken_for_a_frozen_worker` in `crates/worker/tests/worker/http.rs` checks the heartbeats.

## Cost

An older worker sends no heartbeats, so a slow scan there needs a longer `--timeout-ms`. A backup may have empty sections, which any version reads.

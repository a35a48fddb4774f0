# `keys --start` missed an acknowledged write

## How it showed

A key was written, and a listing from `--start` just afterwards had its old value, or lacked it.

## Cause

Only a page with no `start` has the journals written back. The HTTP call says so, but the command promises more.

## Fix

The command first asks for one key with no `start`. Records never go back, so every page after that is up to date.

## Test

`keys_from_a_start_reflects_every_acknowledged_write` in `crates/cli/tests/end_to_end/many_keys.rs`. Without the fix it listed a stale value.

## Cost

One more call.

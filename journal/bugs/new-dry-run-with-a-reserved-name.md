# `run --dry-run` failed on a value with one particular member name

## How it showed

A workflow wrote `{"$serde_json::private::RawValue": "1"}`, and the command said that the answer was unreadable.

## Cause

The client parsed the answer as a `RawValue`, which reserves that name.

## Fix

It passes the text on as it came.

## Test

`a_dry_run_says_what_it_would_do_and_does_none_of_it`, in `crates/cli/tests/end_to_end/failures.rs`. Without the fix the command failed.

## Cost

None.

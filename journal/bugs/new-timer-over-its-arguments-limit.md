# A timer with more arguments than its workflow takes was set, and never ran

## How it showed

A workflow had `argumentsBytes: 20`, and another scheduled it with 100 bytes. That committed, and the timer was refused every 5 s from then on.

## Cause

`tx.schedule` checked the workflow's name and its schema, but not that limit.

## Fix

It throws a `TypeError`, as it does for the others.

## Test

`a_timer_is_not_set_with_more_arguments_than_its_workflow_takes`, in `crates/runtime/tests/runtime/schemas.rs`. Without the fix nothing was thrown.

## Cost

The arguments of a timer whose workflow sets that limit are written once more.

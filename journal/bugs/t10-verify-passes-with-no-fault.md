# T10. `verify` could pass with no fault at all

## How it showed

`leaseflow verify --seconds 0` said that every promise was kept, and had injected nothing.

## Cause

To end on time, it looked at its deadline before each fault, the first included. A test even required that.

## Fix

The first fault always happens. Those that there was no time for are named, as before. Only `--faults` with no value asks for none.

## Test

`one_fault_happens_and_no_more_if_the_time_is_up_at_once`, in `crates/cli/tests/promises.rs`. It replaces the test that required no fault.

## Cost

A very short `verify` takes one fault longer.

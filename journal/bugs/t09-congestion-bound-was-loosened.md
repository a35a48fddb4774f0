# T9. A bound on waits was loosened after it failed

## How it showed

`a_congested_network_is_kept_busy_and_is_given_no_backlog` allowed 425 ms at the default settings. It had allowed 300 until it failed.

## Cause

The window's latency target had been raised to 250 ms, which made the longest wait through a full link 380 ms.

## Fix

The bound is 300 ms again, and the target is 175 ms. That is still above the 50 to 130 ms that 300 healthy workers took on a slow network.

## Test

That test, in `crates/engine/src/scripts/overload.rs`. With a target of 250 it fails with "1739 within 380 ms".

## Cost

Where commits take 175 to 250 ms, the window now narrows, and excess is refused sooner. That was not measured on many machines.

# Event loops dropped their acknowledgements

## How it showed

An independent check of the clients saw each SDK's loop handle a batch twice after an outage of 14 s. In Python, `break` at the end of `asyncio.run` lost a whole batch's acknowledgements with no fault.

## Cause

An acknowledgement had one timeout, and was then forgotten. Python sent it from a generator's `finally`, which `break` leaves to a task that `asyncio.run` cancels.

## Fix

A loop receives no more until its acknowledgement is through. Go also sends it if the handler panics. Python keeps the ids on the client, which sends them when it is closed or its event loop shuts down.

## Test

`loops.test.js`, `test_loops.py` and `loops_test.go`, in the SDKs.

# 43. On Python 3.10 and 3.11, cancelling a consumer of events was often ignored

## How it showed

`task.cancel(); await task` hung, while the loop went on handling events. In an outage, TypeScript's `signal` took 9 s to end a loop, against a promised second.

## Cause

Before 3.12, `asyncio.wait_for` swallows a cancellation that comes in the same turn as the result, and every connection and plain HTTP call went through it. TypeScript looked at its signal only between calls, each of which retries for ten seconds.

## Fix

Python has no `wait_for`: an exchange has a timer of its own, and connecting uses `asyncio.wait`. In TypeScript the signal stops a receive at once, with its retries, and gives the last acknowledgement 750 ms.

## Test

`test_a_consumer_ends_in_whichever_turn_of_the_loop_it_is_cancelled` in `sdk/python/tests/test_cancelling.py` cancels after each number of turns. Without the fix it listed those that were ignored.
"a signal ends a loop whose ... is never answered" in `sdk/typescript/test/proxies.test.js` timed out.

## Cost

An acknowledgement that takes over 750 ms after the signal is given up, so its events may be offered again.

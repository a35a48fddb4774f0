# Event loops starved on a slow store

## How it showed

An independent check of the clients put 0.4 s between a worker and its store. The SDKs' loops leased the same events over and over, and handed on none.

## Cause

Each call hung up after a second. Its retry had longer, but found the events hidden, and so succeeded with none. The next call began with a second again.

## Fix

A client remembers the patience that receiving has needed, and lowers it only when events have come quickly. So after a timeout, and until the next event, a frozen worker may hold a loop for up to three quarters of the call's timeout.

## Test

"A receive begins with the patience that the one before it needed", in each SDK.

# The Go SDK took a proxy's 404 for a commit

## How it showed

A gateway lost its route, and answered a run with 404 and `{"code": "not_found"}`. Go's `Run`, given no variable for the result, returned `nil`, though nothing had run.
So did `Ack` and `Cancel`. TypeScript's `run` called it a refusal, even if an earlier copy was in doubt, and its `cancel` gave the page as an outcome.
Python raised a `KeyError`, with no id. A 200 with a `value` did the same.

## Cause

Over plain HTTP, a body passed for a worker's if it could be the answer to any call. That one is how a worker says that a key has no value.

## Fix

It must be an answer to the call that was made. Any other leaves the copy in doubt, and the call goes on.
An abort must come with 409, and a refusal with a code. A gateway's 502 with `"status": "aborted"` passed for a final outcome.
For `get` and `outcome` that 404 is much like the API's own answer, which was [a bug of its own](new-another-apis-404-reads-as-absent.md).

## Test

One in each SDK, whose name ends in "only looks like another call's answer settles nothing". Each failed without the fix.

## Cost

None.

# During a roll, an older worker dropped a deadline or used up an id

## How it showed

It was a known issue, which an independent check of upgrades reproduced. Code with `ttlMs` or `tx.sorted` was deployed beside a worker of `b160eb71`. That worker kept a hold for ever, or aborted a sound request.

## Cause

Those features show only in a run, and that release ignores a third argument of `tx.put`.

## Fix

Code that has the text of such a feature gets one more import, of a name that the older release lacks. There it fails to load, even at a worker that was down during the deploy, or is put back later. Both the command and the worker add it. A new worker also refuses the deploy while an older one is live, so that it does not wait for that one for ever.

An innocent `ttlMs` therefore cannot be deployed during such a roll. Options that arrive whole in a request's arguments have no such text, and are not caught. Nor is a deploy that only the old program takes part in.

## Test

`code_with_a_deadline_is_not_deployed_while_a_worker_would_drop_that`, in `crates/cli/tests/end_to_end/expiry.rs`.

## Since

No worker [serves beside such a release](../two-versions.md) any more, so the guard and this test are gone.

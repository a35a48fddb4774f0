# T3. The test of a client that does not read rejected a legal answer

## How it showed

`a_client_that_does_not_read_holds_bounded_memory` failed in 1 of 133 runs.

## Cause

The test was wrong. Of 2,000 reads of one key at once, admission may refuse some as `overloaded`, and the test allowed only the value or `unknown`.

## Fix

It allows that one refusal too. It still requires that some answers were dropped for lack of room, that a bystander is served, and one answer for each call.

On a starved machine it then failed once more, since no answer was ever dropped. Refusals have no values, so with enough of them the rest fit. Each
call that is refused is now replaced by another, so 2,000 are still admitted at most.

That still left it to the machine's speed. A worker that answers as fast as it reads stops reading when the connection is full, and has nothing to drop. And
a call that timed out passed for one that was dropped. The journal is now held until all 2,000 have run. More than half must then be dropped, and no timeout is allowed.

## Test

That test, in `crates/worker/tests/worker/batch.rs`.

## Cost

None.

# A node that had been suspended trusted a token that was revoked meanwhile

**Open in part.**

## How it showed

A worker and its clocks were stopped for 7 s, as in a suspended virtual machine, and an `admin` token was revoked at the start of that. When the worker went on, the token read a key
and listed the tokens there, in 3 tries of 3. It is promised to begin nothing after 5 s. Had only the process been paused, it would have been refused.

## Cause

A node trusts its copy of the tokens for 5 s by its own clock, and asks for a new one every half second. To a clock that stood still, the copy is as fresh as it was.

## Fix

A call that makes or revokes a token, deploys, rolls back or sets the id window waits for a copy that was asked for after the call was read. That needs no clock.
So a revoked token cannot leave a successor, or code of its own.

## Test

`a_revoked_token_makes_no_other_at_a_worker_that_has_yet_to_hear`, in `crates/cli/tests/end_to_end/security/held.rs`: without the fix the token was made.

## Cost

Those calls take up to 50 ms and a round trip longer when they come with a token. They are refused as `unavailable` if the store does not answer within 5 s.

## What is left

Every other call still trusts the copy: runs, reads, imports, events, and listing the tokens. A node that has just woken has heard nothing, and its clock reads as it did. So it cannot tell such a
call from one that came a moment after its last copy, and must either let both in or ask the store about both.

Asking for every HTTP call was built, with the same wait. It took the median read of a key from 8 ms to 61 ms, one at a time on one busy machine. Most of that is the pause between
two questions, but without it each call would still pay a round trip to the meta group, and fail with it. So it was undone.

`a_node_whose_clock_stood_still_does_not_trust_a_token_that_was_revoked_meanwhile`, in `crates/net/src/access/keyring.rs`, is expected to fail.

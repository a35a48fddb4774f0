# A node that had been suspended trusted a token that was revoked meanwhile

**Open.**

## How it showed

A worker and its clocks were stopped for 7 s, as in a suspended virtual machine, and an `admin` token was revoked at the start of that. When the worker went on, the token read a key
and listed the tokens there, in 3 tries of 3. It is promised to begin nothing after 5 s. Had only the process been paused, it would have been refused.

## Cause

A node trusts its copy of the tokens for 5 s by its own clock, and asks for a new one every half second. To a clock that stood still, the copy is as fresh as it was.

## What is left

No fix was tried. A node that has just woken has heard nothing that shows it. A worker soon learns that its tenure has ended, but calls such as making a token need no tenure,
and a store node has none. Only asking the store about the token for every call would close it.

## Test

`a_node_whose_clock_stood_still_does_not_trust_a_token_that_was_revoked_meanwhile`, in `crates/net/src/access/keyring.rs`, is expected to fail.

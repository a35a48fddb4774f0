# 28. A revoked token still acted 20 s later, and could make its own successor

## How it showed

Requests were opened with no body. After the revocation their bodies were sent: one ran a payment, and one made an admin token.

## Cause

A token was checked once, at the headers. A call can then wait for its body, for a permit, for a snapshot, for events or for the store, and the caller chooses the timeout.

## Fix

The token is checked again after the body, at each turn of `receive`, and before each step of any work that a handler waits for (`Caller::while_allowed`).
A keyring that is out of date fails these as it does the first check, so a run with an id is then `unknown`.

The batched protocol already checked each call once its frame was whole. But by either protocol a request could wait in the engine for as long as its timeout.
The sweep that drops the requests of callers who have hung up now drops those of revoked tokens too. It cannot take back one that is running, or has been forwarded.

## Test

The three tests in `crates/cli/tests/end_to_end/security/held.rs`. Without the fix the late body's run committed, and the waiting calls were still waiting after a minute.

## Cost

On a secured worker, each request keeps a reference to the keyring. A deploy or other change whose token is revoked, or cannot be checked for 5 s, while it waits ends as `unknown`.

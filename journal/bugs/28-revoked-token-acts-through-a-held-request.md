# 28. A revoked token still acted 20 s later, and could make its own successor

## How it showed

Requests were opened with no body. After the revocation their bodies were sent: one ran a payment, and one made an admin token.

## Cause

A token was checked once, at the headers. A call can then wait for its body, for a permit, for a snapshot, for events or for the store, and the caller chooses the timeout.

## Fix

The token is checked again after the body, at each turn of `receive`, and before each step of any work that a handler waits for (`Caller::while_allowed`).
A keyring that is out of date fails these as it does the first check, so a run with an id is then `unknown`.

The batched protocol already checked each call once its frame was whole. But by either protocol a request could wait in the engine for as long as its timeout.
A first fix dropped those only at the worker that had let them in. So one that had been forwarded could still begin days later, as could the steps of an `ack`.
Now a request carries its token's hash, and whichever worker has it gives it up once that token is gone from its own list, or that list is out of date.
The request also has the list's revision, so that a worker which has yet to hear of a new token does not take it for revoked.

A call with a node's certificate is asked again at the same points, and dropped if it is still waiting at the worker that let it in. One that had been forwarded still
committed seconds after `certs revoke`. So it carries the hash of the certificate's key, and whichever worker has it gives it up once that is in its own `revoked.pem`.
A certificate that only expires, or whose authority is retired, does not stop a request that has been forwarded already.

## Test

The three tests in `crates/cli/tests/end_to_end/security/held.rs`. Without the fix the late body's run committed, and the waiting calls were still waiting after a minute.
`crates/engine/src/scripts/revoking.rs` has the forwarded requests, which committed. `a_call_that_is_waiting_is_no_longer_allowed_once_its_certificate_is_revoked` is in `crates/net/src/tls/tests.rs`,
and now also requires that such a call has a credential which other workers can check, as `a_forwarded_request_begins_unless_its_own_certificate_is_revoked` does.

## Cost

On a secured worker, each request keeps a reference to the keyring, and a forward is some 34 bytes longer. A deploy or other change whose token is revoked, or cannot be checked for 5 s, while it waits ends as `unknown`.

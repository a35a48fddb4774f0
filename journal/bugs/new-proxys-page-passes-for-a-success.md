# `tokens revoke` and `export` took a proxy's 200 for a success

## How it showed

A proxy let the upgrade through, and then answered 200 with an empty page. `tokens revoke` said that the token was revoked, though it was still good.
`export` and `dead-letters` printed nothing, and exited with 0. The Rust client's `acknowledge` succeeded too.

## Cause

These calls looked only at the HTTP status. [The SDKs](new-proxys-page-passes-for-a-commit.md) had a like bug.

## Fix

The answer to a revocation or an acknowledgement is read. JSON lines must come as `application/jsonl`. Anything else is `unknown`.

## Test

`a_proxys_page_does_not_pass_for_a_success`, in `crates/client/tests/faults.rs`. Without the fix, every page passed for every call.

## Cost

A proxy must pass `Content-Type` on.

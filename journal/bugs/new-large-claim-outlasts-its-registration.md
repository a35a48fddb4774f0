# A quiet worker's claim of large values was made again and again on a slow link

## How it showed

A sibling of [26](26-long-messages-are-sent-for-ever.md). With each store node sending 5 Mbit/s, a quiet worker read 250 keys of 60 KB. It timed out after 60 s, and 112 MB had been sent
for those 15. The links were still full long after the request had ended. It takes one claim that needs over 2 s to cross, and a claim may have 32 MiB.

## Cause

A tenure's first claim goes through the log, which [registers](../../docs/internals/soft-claims.md) it, and it then claims again from memory. A leader unregisters one that has been idle for 2 s.
But the logged reply had the value of every free key, which the client threw away. By the time that had crossed, the tenure had to register again.
The after-images that a claim brings did the same in the other direction.

## Fix

A logged claim's reply shows a free key as an empty record. And the claim that follows it brings no after-images, since the log has just written them.

## Test

`a_tenure_that_is_not_registered_is_granted_a_large_value` and `a_tenure_that_is_not_registered_is_granted_a_large_value_that_it_passes_on`, in `crates/store/src/simulation/narrow_links.rs`.
Both failed with "it never crossed". The test that 26 had for claims made a small one first.

## Cost

None. The protocol is the same.

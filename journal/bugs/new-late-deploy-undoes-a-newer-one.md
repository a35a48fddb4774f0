# A deploy, a rollback or an id window that was delivered late undid a newer one

## How it showed

A proxy held a `deploy`, whose command was killed. Another deploy returned, the proxy let go, and the older code served again. In the same way
a late `id-window 1s` replaced a window of an hour, and ids were forgotten that the operator had been told were kept.

## Cause

That of [06](06-late-import-batch.md). The store's check of what a request replaces began only when a worker read it.

## Fix

The client first reads what is current, and names that in a header, which the worker hands to the store's check. A command that is overtaken
but still running reads again and repeats, so rivals succeed as before. One that has ended cannot.

## Test

`crates/cli/tests/end_to_end/late.rs`. Without the fix, the two tests of late requests found the older setting.

## Cost

One more call for each of these commands. Callers that do not send the headers are not protected.

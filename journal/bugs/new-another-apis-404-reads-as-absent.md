# The SDKs took another API's 404 for a key with no value

## How it showed

A gateway had passed a client's greeting on, and then answered a read with 404 and `{"code": "not_found", "message": "endpoint not found"}`. Many JSON APIs answer so.
Over plain HTTP, `get` said that the key had no value, and `outcome` that the id had none, in all three SDKs. The dashboard said so of an id after any 404 in JSON.

## Cause

They asked only for that code, and for no `status`. A page that is not JSON, or has another code, never passed. Nor did a worker's own 404 for a wrong path, which is `refused`.
The commands and the Rust client read only by the batched protocol, so no 404 means absent to them.

## Fix

The message must end as a worker's does for that kind of read: `has no value`, or `has no outcome yet`. Any other page is a lost answer, and the call goes on. The dashboard shows its message as a failure.
Only a page that was made to copy a worker's still passes, as one with a made-up value would.

## Test

One in each SDK, named "another API's 404 does not pass for an absent key or outcome". The dashboard has one too. Each failed without the fix.

## Cost

Those words are now part of [the API](../../docs/reference/api.md). A proxy that rewrites the bodies of 404s makes reads of absent keys fail.

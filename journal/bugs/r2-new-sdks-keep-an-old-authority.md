# Running clients did not learn of a new authority

## How it showed

An independent check of the clients replaced the authority by the documented steps. At the next restart of a worker, every call of a running client failed, and its loops waited for good.

## Cause

The SDKs read their file of authorities once.

## Fix

Go reads it for each connection. TypeScript and Python read it again when a certificate is not trusted, and the call's retry then gets through.

## Test

"A client comes to trust an authority that is put in its file", in each SDK.

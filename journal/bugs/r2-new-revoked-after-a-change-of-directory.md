# A client that changed directory believed a revoked certificate

## How it showed

An independent check of the clients gave each SDK a relative path to its authorities, and then changed directory. Each sent its token to a revoked worker.

## Cause

`revoked.pem` was looked for by the relative path at each connection, and a missing file means that none is revoked.

## Fix

The path is made absolute when the client is made. Links are not resolved, since they may be swapped.

## Cost

None.

## Test

"A revocation is heeded after a change of directory", in each SDK.

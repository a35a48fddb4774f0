# An SDK call with a very long key ended as `unknown`

## How it showed

`get` with a key of 70 KB was retried until its timeout. The API says that it is refused as `too_large`.

## Cause

The HTTP server answers a path of over 65,534 bytes with a bare 414. The SDKs took that for a proxy's page.

## Fix

They send no such path, and refuse the call as `too_large`.

## Test

Each SDK's test of `too_large` has such a key. Without the fix, they were still waiting after a minute.

## Cost

None. Other HTTP clients still get the bare 414.

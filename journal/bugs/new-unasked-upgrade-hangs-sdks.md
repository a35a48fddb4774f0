# New. The TypeScript and Go SDKs hung when a proxy answered an ordinary request with 101

## How it showed

A call never ended, whatever its timeout.

## Cause

Node drops a socket that is upgraded with nobody listening, and reports neither a response nor an error. Go gives the bare connection as the response's body, and no context ends a read of that.

## Fix

Both take a 101 that they did not ask for as they take any other answer that is not a worker's: the copy is in doubt, and the call goes on.

## Test

"a proxy that switches protocols unasked does not hold a call", in `sdk/typescript/test/proxies.test.js` and `sdk/go/faults_test.go`. Without the fix each waited until its patience ran out.

## Cost

None.

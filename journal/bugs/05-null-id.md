# 05. In the TypeScript SDK, all runs with `{ id: null }` shared the id "null"

## How it showed

Three credits whose id came from a missing header were each reported as committed, and one was made. The testbed took `null` for no id, so unit tests passed.

## Cause

The check of an id was a regular expression, which turns anything into text. The same trust in the types had siblings:

- `get`, `outcome`, `cancel` and the topics' calls sent "null" or "undefined". A listing with `start: null` or `limit: null` looked empty.
- A bigint `firstSentMs` threw in the middle of a frame, and the half stayed in the buffer that all calls share.
- `[undefined]`, an invalid `Date` and `new Number(NaN)` were sent as `null`, and a promise as `{}`.
- Python's `ack(topic, id)` acknowledged each letter of the id, and `keys(None)` listed the prefix "None".
- Go sent U+FFFD for each byte of a string that was not UTF-8, so two names could arrive as one.
- Found later: `run(name, args, "payment-1")`, with the id in the place of the options, made up an id, so a retry took effect again.
  And an iterator, an `Error` or `URLSearchParams` was still sent as `{}`. At first that check also refused a typed array, but only when it was empty.

## Fix

Each is refused before anything is sent, by checks that the client and the testbed share.

## Test

`sdk/typescript/test/arguments.test.js` (all six), `test_a_mistaken_type_is_refused_and_not_taken_for_something_else` in `sdk/python/tests/test_client.py`,
and `testBrokenText` in `sdk/go/client_test.go`. Without the fix the calls were not refused.

## Cost

A TypeScript program that passed a number as an id, or a `Date` as `firstSentMs`, against the declared types, must now convert it.

# The Rust client could call a step that may have run refused, and hung once its runtime had stopped

## How it showed

Both were found by reading it against the rules for [retrying](../../docs/reference/batched-protocol.md#retrying).

- A step of a restore was sent, its connection broke, and no worker could be reached until the deadline. The error was `Refused`, which says
  that it had no effects. It also came without the wait that lets any copy on its way expire.
- A client that outlived the tokio runtime that made it, as a `static` one does between tests, never answered a call, whatever its timeout.

## Cause

At the deadline, the last copy's answer was given as it was. A run with an id is never refused for a passing reason, but those steps have no id.

One task sends a connection's requests and expires them. When its runtime dropped it, they stayed in the table.

## Fix

Once any copy is in doubt, a refusal at the deadline is `Unknown` too. A connection whose task is dropped fails all that waits, and every later call, and says why.

## Test

`nor_does_a_refusal_that_lasts_until_the_deadline` and `calls_fail_once_the_runtime_of_their_connection_has_stopped`, in
`crates/client/tests/faults.rs`. Without the fixes, the first was refused, and the second had no answer.

## Cost

None.

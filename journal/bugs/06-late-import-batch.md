# 06. A batch of an import that had failed landed later, and undid confirmed payments

## How it showed

The link to a worker was cut, and an import failed. It was run again elsewhere, and a top-up committed. When the link came back, the kernel
delivered the first batch, and the wallet went back to its imported value.

## Cause

A call's timeout counted from when the worker read it, so a frame could wait for any time on its way. The batch's id is random and was never shown,
so nothing could cancel it. And the command dropped its other batches in flight at the first failure, or at Ctrl-C.

## Fix

The Rust client dates each call from the opening of its connection, and so does the worker, so no two clocks have to agree. A batch of an import or
a restore gets only what is left of its timeout, and one with nothing left closes the connection. `import` ends, after a failure or a signal, only
once every batch in flight has committed or timed out. Cancelling the ids was not used: it needs the very link that has failed.

After SIGKILL nothing can wait, and the import may be run again at once. So each import begins a new epoch, and a batch commits only in its own. An
import that is still running sends its batch again in the new one, and one that was killed cannot.

## Test

`a_batch_that_is_delivered_after_its_import_has_ended_undoes_nothing` in `crates/cli/tests/end_to_end/transfer.rs`. Without the fix the wallet had 500, and not 600.
So it had in `an_import_fences_off_one_that_was_killed_but_not_one_that_is_running`, beside it, without the epoch.

## Cost

An import whose batches are unanswered takes up to `--timeout-ms` to stop. Each call from the Rust client is a few bytes longer. The SDKs' frames are unchanged.
An import begins with one transaction on 256 keys, which needs every record group. It uses two new operations, and so a cluster of this version.
An older worker only hung up, until the timeout. The client now sees that it takes no dates, and says so at once (`a_worker_that_is_too_old_for_an_import_is_said_to_be`).

# An option that was ignored, or an id that nobody had, paid twice

## How it showed

An independent check of the clients passed `{ idempotencyKey }` to the TypeScript client twice, and paid twice. `leaseflow run` committed and exited with 1 when its output was on a full disk, and printed no id at Ctrl-C. By reading, `?dry_run=true` on a run committed.

Going through every other call found more: the body of a rollback or a promotion, a misspelled length of the id window, unknown options of `tx.schedule`, and any options of `tx.add`, `take`, `emit` and `expire`.

## Cause

Each read the names that it knew, and never looked at the rest. `run` named its id only on one path.

## Fix

All of these are refused before any effect. A parameter that `Leaseflow-Target` shows to be a proxy's is still ignored, and an error still stands for its id in a call's options. A cancel may still have any body, since clients send the run's own, and nothing in it could change what is cancelled.

`run` prints an id that it has made up before it sends anything, since no handler covers SIGKILL. It exits with 4 at a signal, or if it cannot print a commit. That costs a line on standard error.

## Test

`a_run_that_cannot_tell_its_outcome_names_an_id_that_replays`, `a_call_with_a_parameter_or_a_body_that_it_would_ignore_has_no_effects`, `an_option_that_tx_would_ignore_is_an_error`, and `sdk/typescript/test/arguments.test.js`.

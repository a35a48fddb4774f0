# 48. An accepted deployment could be too slow to load again, so a restarted worker never returned

## How it showed

A module that took nearly 2 s to load was accepted. A restarted worker then failed to load it, over and over, and was never ready.

## Cause

One trial decided whether to accept it. Each worker then loaded it once for each thread under the same limit, and started over if any load was late.

## Fix

The limits decide only in the trial. An accepted deployment has 100 times the CPU, and twice the memory, which differs when `console` is logged.
A rollback has as much, and so does `restore`, or a slower cluster could not take the backup at all. It asks with `?was_accepted=true`.

## Test

`a_deployment_that_was_accepted_is_loaded_on_a_machine_too_slow_for_its_trial` in `crates/worker/src/threads/sandboxes.rs` sizes a module to the
machine. Without the fix it passed the CPU limit of 2000 ms.
`accepted_code_is_restored_and_rolled_back_to_though_it_would_now_fail_its_trial`, in `crates/cli/tests/end_to_end/restore.rs`, failed at `restore`.

## Cost

64 MiB more address space for each sandbox, which is not touched.

A worker still loads its sandboxes one after another, so it is slow to start with such a module. With `--threads=8` that took 32 s of CPU, and 160 s on a fifth of a core. No load failed.

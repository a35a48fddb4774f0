# A length in place of a deadline deleted the key

**Found by** an independent check of the language. `{ expiresAtMs: a.ms }` with 600,000 committed, and the key was gone. As `atMs`, it ran the timer at once.

**Cause.** Only times that looked like Unix seconds threw, and only lengths that were constants failed the deploy. [A plain floor had been tried](r2-new-checks-hit-sound-code.md), and aborted stored code such as `(last ?? 0) + DAY`.

| Option | Verdict |
|---|---|
| Teach the compiler more lengths | A length from an argument or a key never shows in the source. |
| A floor for all code | It changes what stored deployments do. |
| A new format of bundle | The previous release could not load it during a roll. |
| **A floor for marked bundles** | Chosen. The mark is an empty module that nothing imports, so the previous release ignores it. |

**Fix.** In a marked bundle, every time before 2001 throws: `expiresAtMs`, `tx.expire`, `atMs`, and an `afterMs` that ends then, in the interpreter and in traces. The compiler marks a bundle. So does a worker, for a new deployment from the previous release's command. A rollback and a restore add no mark. `compile/deadlines.rs` is gone.

Only a testbed is excused for an early clock. A worker that boots in 1970 would otherwise take `tx.now + 60_000`, and the store's time would end that key at once.

**Cost.** 0 no longer means at once, in new deployments. A worker of the previous release runs a marked bundle by its own rule.

**Tests.** Those of `tests/runtime/times.rs`, `a_trace_takes_no_time_before_2001`, and `a_length_after_time_zero_means_at_once_only_in_a_stored_bundle`, on a bundle that `bb3b0a76` compiled.

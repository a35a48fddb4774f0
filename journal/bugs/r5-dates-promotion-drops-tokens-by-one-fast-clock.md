# A promotion or a restore drops good tokens by one worker's fast clock

**Open.** An independent check of operations, by a model, found it on `4ff888ae`. It breaks P16, P231 and P333.

**How to see it.** The primary has a token that ends in 8 h. Put the clock of its standby's oldest worker 9 h ahead, as on a machine that takes local time for UTC, and promote the standby.
The promotion exits with 0, and the token is gone for good at every worker. So it is after `restore --with-tokens` through that worker.

**The cause.** `add_restored` (`crates/net/src/access/tokens.rs`) asks `is_restorable`, which goes by one worker's clock.
`crates/worker/src/archive/revocations.rs` uses it too. So, by reading only, a revocation at a fast worker does not wait for the archive.

**The proposed fix**, which nobody has tried. Take the earlier of the worker's and the store's clock, as `drop_expired` does.

`tools/promise-check/run known:promotion-drops-tokens` shows it for a promotion, and is expected to fail.

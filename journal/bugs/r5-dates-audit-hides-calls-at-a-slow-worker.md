# The audit log misdates the calls at a worker whose clock is slow

**Open.** An independent check of operations, by a model, found it on `4ff888ae`. It breaks P16, and [the audit log's page](../../docs/operations/audit.md).

**How to see it.** Start the audit log, and put one worker of three two hours behind. Export the keys and make an admin token through that worker.
`audit --since 1h` has neither call, and the whole log puts both before `start-audit`.

**The cause.** `event` (`crates/worker/src/audit.rs`) takes the worker's own `unix_ms()`. `--since` also goes by the clock of the machine that runs the command.

**The proposed fix**, which nobody has tried. Date events by `StoreTime::date_ms`.

`tools/promise-check/run known:audit-dates` shows it, and is expected to fail.

# One wrong clock makes a restore give another time than was asked for

**Open.** An independent check of operations, by a model, found it on `4ff888ae`. It breaks P16, P162 and P221.

**How to see it.** Three workers on three hosts have the right time. Start the archive, and put the clock of PostgreSQL's primary 15 s ahead. Pay 20 times, note the time T, and pay 20 times more.
`restore --to T` exits with 0, says that it has every commit until T, and lacks all 20 payments from before T. If that clock has been 15 s behind since before `archive start`, the restore has all 20 from after T. `status --check` passes meanwhile.
The archive's page does say that cuts are dated by the store's clock, but the fault model says that a wrong clock costs only time. No two cuts share a date, so this is not [the older bug](r3-04-stale-copy-gets-the-archive.md) of a clock that leaves and returns.

**The cause.** In `dated_now` (`crates/machines/src/membership/archiving.rs`), the workers overrule the store's clock only while it is behind the latest cut. They never do when it is ahead, or steadily behind.

**The proposed fix**, which nobody has tried. Clamp the date to the workers' two medians whenever most hosts disagree with the store, and fail `status --check` meanwhile. The state is replicated, so that needs a new cluster version.

`tools/promise-check/run known:restore-by-a-wrong-clock` shows it with the clock ahead, and is expected to fail.

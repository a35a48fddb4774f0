# A promotion names a time that is later than the payments that it lost

**Open.** An independent check of operations, by a model, found it on `4ff888ae`. It breaks P16, and [the recipe for lost payments](../../docs/operations/standby.md#find-the-lost-payments).

**How to see it.** A standby follows a primary on PostgreSQL. Put the clock of PostgreSQL's primary a minute ahead, kill the workers amid payments, and run `standby promote --accept-data-loss`.
It says that the standby has the primary's commits up to the moment at which it opened. All 6 lost payments were sent about 40 s before that, so sending again "from a few seconds before" finds none of them.

**The cause.** [One clock dates the cuts](r5-dates-restore-goes-by-one-wrong-clock.md). And `reach` (`crates/machines/src/standby.rs`) takes `max(old, cut).min(now)`, which rises to the present when `opening::open` reports `Reached` again for the same cut.

**The proposed fix**, which nobody has tried. Mend the cuts' dates, and keep the time at which a cut was first loaded, so that a repeat for that cut does not raise it.

`tools/promise-check/run known:promotion-time` shows it, and is expected to fail.

# After one boot with a fast clock, the archive hides its losses and prunes nothing

**Open.** An independent check of operations, by a model, found it on `4ff888ae`. It breaks P16, P145, P146 and P161.

**How to see it.** Restart PostgreSQL's primary with its clock a day ahead, and put it right within seconds. The restart's gap is dated as ending tomorrow. Make some payments, and delete the newest segment.
The loss is never reported, and no base follows in 60 s, where with a right clock one follows in 8 s. `restore --check` fails, and `status --check` passes. By the code, that lasts until the next routine base.
With no loss, nothing is pruned any more: an archive with `--keep 6s` had 42.5 s of cuts, against 11 s with a right clock.

**The cause.** `Audit::lose` (`crates/worker/src/archive/audits.rs`) asks `Status::offers_any_of`, which goes by dates, and the false gap covers the loss.
`Stretch::first_kept` (`crates/archive/src/pruning.rs`) stops, by `take_while`, at the base that is dated ahead. `Archive::moment` also skips that base for cuts that are rightly dated.

**The proposed fix**, which nobody has tried. Let a flaw in the latest stretch end the timeline, whatever its dates. Cap a gap's `to_ms` once later cuts are dated before it. In `first_kept`, take the last base that is old enough.

`tools/promise-check/run known:fast-boot` shows the hidden loss, and `known:fast-boot-pruning` the cuts that stay. Both are expected to fail.

# A gap in the archive can be dated too late

**[Since fixed](r5-2-restore-gives-an-older-state.md).** An independent check of the archive found it, three times of three on `fcdac52b`, and on `638abec9` too.

**How to see it.** The bucket refuses segments for 20 s. As that begins, the store stalls for 1.5 s while a run uses a key that its worker holds. The bucket then takes the oldest few segments and fails again, and the worker dies or the archive is stopped.
The gap's start, in the feed and in `archive status`, was 15 s late. Of 782 acknowledged commits, 459 were before it and not in the feed. `restore --to` that time exited with 0, and lacked them. The store lost nothing. Without the stall, nothing is missing outside the gap.

**The cause.** A cut has one date, which is used in two ways. No transaction in it began later, so that a restore has nothing from after its time. And a gap begins at the last cut's date, which supposes that all before that is in the cut.
A run during a stall is timed by a stale clock, so its segment is *late*. `Archive::report` then dates every pending cut from that tick on by the time of the report, which follows the upload. That keeps the first meaning, and breaks the second by as long as the upload waited.

**Why it was not mended at once.** It was found after the last change to the product, and each way needs a stored format or a message:

| Way | What it takes |
|---|---|
| A cut keeps its first date too, and gaps and ages go by that | A field in `Cut`, and care at each of about fifteen readers. We would take this one. |
| The worker reports when the late run really ended | A new report, and a mark that survives in a dead worker's journal. The error would shrink to the stall's length. |
| Cuts that were put off are written only once all are resolved | No format, but a timeline can still end among them, and repeated stalls could hold every cut back. |

`a_gap_begins_there_though_a_late_segment_put_its_last_cuts_date_off` was expected to fail, beside a control that passes.

# Before finalizing, removed nodes still undo a restore

**Open.** An independent check of [the rulings](../rulings.md) found it on real processes, in two runs of two. It breaks P4 and P97.

**How to see it.** At cluster version 26, replace two of three nodes, put the first three back to images from before that, and remove the two new ones. Write, and start those two.
Of 60 keys that were written after the restore, 31 read as in the history that was given up. It does not help to finalize before they start.

**The cause.** `rule_out` (`crates/store/src/rollback/rulings.rs`) does nothing below version 27, since the last release cannot read a ruling.

**What was done.** `stores remove` had advised starting such a node once more. It now says not to after a restore, and so does the runbook. That warns of the loss, and does not prevent it.

**The proposed fix**, which nobody has tried. Note the operator's word at version 26, and make the ruling when the cluster is finalized.

# A copy can still get the archive (open)

**Found by** an independent check of the archive.

**How it showed.** An unmarked copy began while the live cluster wrote no head for 5 s, in a failover or a pause that changed its keeper. The live cluster then yielded. Apart from that, a drill on the previous release wrote a timeline, and a restore took it for a time that the status offered.

**Cause.** The right to take an archive back is only in one keeper's memory. The previous release heeds no head, and the audit that overtakes its timeline does not disown it.

**Fix.** None yet. Letting any keeper of the original take it back would let an old database [disown a real restore's history](../archive-audits.md). Disowning needs proof that the timeline is a copy's, which one with no head does not give.

**Cost.** In the first case nothing is archived until an operator acts, and `status --check` fails. In both, a restore to a time while the copy wrote can give its data.

**Tests.** Commit `8d6fefa5`, which is outside the tree, has one for the failover. The drill has none.

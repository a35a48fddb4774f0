# A standby of an earlier release is promoted with code that it runs wrongly

**Found by** an independent check of the promotion handshake.

**How it showed.** A primary at cluster version 23 had code that needs that version. Its standby, still of the release before, was promoted, and committed wrong amounts.

**Cause.** Only a deploy checks what version code needs. The earlier release finds nothing to refuse in the archive, and a primary yields to any claim.

**Open.** No fix has been tried. A primary cannot just ignore such a claim, or both might serve. The archive would have to hold such code in a form that the earlier release refuses. A standby that is upgraded first is safe.

**Test.** None yet. It needs the earlier release's program.

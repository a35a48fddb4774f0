# A primary that could only read its archive never stopped, after a gap

**Found by** an independent check of the operator's tools.

**How it showed.** S3 refused its writes, and its PostgreSQL was restarted. Both clusters then took payments after the promotion.

**Cause.** It looked for a claim only once it had written a head for its timeline.

**Fix.** A look needs no right to write.

**Cost.** None.

**Test.** `a_primary_that_cannot_write_a_new_timeline_still_stops`.

# A standby of an earlier release was promoted with code that it ran wrongly

**Found by** an independent check of the promotion handshake.

**How it showed.** A primary at cluster version 23 had code that needs that version. Its standby, still of the release before, was promoted, and committed wrong amounts.

**Cause.** Only a deploy checked what version code needs. The earlier release found nothing to refuse in the archive, and a primary must yield to any claim, or both might serve.

**Fix.** From cluster version 24, `archive.json` names its cluster's version, and a program that does not speak that refuses the archive. Its format is then 2, which earlier releases refuse too.
A promotion also checks each of the standby's workers. Marking only the code that needs it would have left an earlier release's drill free to write the archive.

**Cost.** Once its primary is finalized, a standby must be upgraded before it is promoted. A cluster that is put back to the earlier release from a dump needs a new archive.

**Tests.** `no_worker_of_an_earlier_release_opens_an_archive` and `a_standby_is_not_promoted_once_its_primary_has_a_version_that_it_does_not_speak`.

# One failed block began a large cut again

**Found** by an independent check of [reading cuts in pieces](r2-46-memory-had-no-bound.md), which caused it. While S3 refused 45% of reads, a standby did not get through a cut of 150 MB in a minute.

**Cause.** Such a cut takes hundreds of requests, and a worker's reader gave all of it up when one had failed.

**Fix.** A block that is fetched again is tried for at least 20 s by itself, for a standby, the feed and a restore alike.

**Cost.** An outage that begins in the middle of a large cut is reported up to 20 s later.

**Test.** `a_block_that_cannot_be_fetched_is_tried_again_by_itself`.

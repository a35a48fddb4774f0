# With the archive down, each failover took 10 s longer

**Found by** an independent check of the fixes to promotion and the archive.

**How it showed.** S3 refused every call, and a restart of PostgreSQL stopped payments for 10.8 s, where it had taken 1.5 s.

**Cause.** A worker that started afresh got a new lookout, which waited for its first look as a new process does.

**Fix.** The lookout lasts as long as the process. It waits only for an archive that it has not been looking at. That restart now takes 1.0 s.

**Cost.** None.

**Test.** `a_failover_does_not_wait_for_an_archive_that_is_out_of_reach`.

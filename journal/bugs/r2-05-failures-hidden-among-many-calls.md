# A failure was hidden among more than 30 calls

**Found by** an independent check of the standby and the archive.

**How it showed.** After a few failed reads, a standby with one worker stalled, and showed no trouble. An import to two workers wrote 283,649 keys after its first batch was refused.

**Cause.** Above 30 futures, `try_join_all` looks at results in order, so one that goes on hides every later failure.

**Fix.** Every use is now `all_or_first_error`, and Clippy forbids the other. Each of a standby's lanes gets past its own failures.

**Cost.** One small allocation for each call.

**Test.** `the_last_of_many_calls_fails_them_all_while_the_rest_go_on`.

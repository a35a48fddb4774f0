# 13. On PostgreSQL, commits that no standby had were acknowledged just after `synchronous_standby_names` was put back

## How it showed

With the standbys gone and a long checkpoint under way, the setting was emptied and restored. Commits were acknowledged, and a failover by the book lost them.

## Cause

A worker read its own session's copy of the setting. But whether a commit waits is a flag in shared memory, which only the checkpointer raises, between its other work.

## Fix

Every call now compares its barrier's position in the log with how far the named standbys have flushed, in the same round trip.
Checking only after a reload would be cheaper, but one pass can be luck, and the checkpointer can also lower the flag before a session hears of the change.

No user can read the flag, and only `pg_read_all_stats` shows the standbys' positions. A user without it is refused, with the statement to run.

## Test

`turning_replication_back_on_confirms_nothing_until_the_standbys_have_it` in `crates/postgres/tests/postgres/durability.rs` stops the checkpointer. Without the fix both appends were confirmed.

## Cost

The user needs one more right, which also shows it other users' queries. Each call's last statement does a little more. While the flag is down a call [looks again](new-copy-counts-as-a-standby.md) until the standbys have its commit.

# 58. On PostgreSQL, a worker that started while the primary was down exited on a standby's error

## How it showed

With `serializable` as the database's default isolation, the worker exited instead of waiting for the primary.

## Cause

A session's first query came before its settings, and a standby refuses any query at that isolation. Then one server's lasting error was taken for the whole shard's.

## Fix

The settings come first. A shard refuses only if every server has answered, with a refusal or as a standby. Otherwise the worker logs each server's reason, and tries again.

`cluster up` had the same flaw in asking a standby whether it was ready, and waited until its own timeout.

## Test

`a_standby_is_known_for_one_whatever_the_default_isolation` and `others_refusals_are_not_the_shards_while_its_primary_may_come_back` in `crates/postgres/tests/postgres/opening.rs`. Without the fix both were refused.
`a_local_clusters_standby_can_be_asked_whatever_the_default_isolation` is beside them.

## Cost

While one server is down, a worker with a wrong password waits and logs that, where it used to exit.

# A copy of a PostgreSQL server confirmed commits under its source's name, and a failover lost them

A sibling of [bug 13](13-postgres-acknowledges-before-standbys.md).

## How it showed

A fourth server was made from the primary with `pg_basebackup -R`, as for reports. Both real standbys were then cut off. A credit was
acknowledged, and a failover by the book lost it.

## Cause

The copy has the primary's `cluster_name`, which is in the list that all the servers share. A worker left that name out when it worked out a majority,
but counted the copy's flush. It also counted two standbys of one name as two.

## Fix

A name counts once, for the least that any standby of that name has flushed. The primary's own never counts.

PostgreSQL still ends a commit's wait as soon as the copy has it. So a call looks again, for up to two seconds, until the real standbys do.

A copy of a standby that is down has that standby's name and bytes, so it *is* that standby to any worker. The docs say to rename copies.

## Test

`a_copy_that_follows_under_the_primarys_own_name_confirms_nothing` and `standbys_that_share_a_name_count_as_one`, in
`crates/postgres/tests/postgres/durability.rs`. Without the fix the appends were confirmed.

## Cost

To name the standbys, the server copies the state of every session. On a crowded machine the last statement of each call took 0.22 ms in place of 0.12, and 0.51 ms
with 300 connections. A standby that has connected again does not count until its old connection has gone, which can take `wal_sender_timeout`.

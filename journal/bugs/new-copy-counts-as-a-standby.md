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

Some lists could then never be met: one with only the name that Debian gives every server, or `ANY 2 (walreceiver)`. Workers tried those for ever. Now they refuse them, and say why.
The list is read after a commit. If PostgreSQL itself never ends that, as with `ANY 3` and two standbys, a worker waits as it does for standbys that are away, and goes on once the list is mended.
To read it first would make a starting worker exit for a list that a failover tool has yet to rewrite.

## Test

`a_copy_that_follows_under_the_primarys_own_name_confirms_nothing` and `standbys_that_share_a_name_count_as_one`, in
`crates/postgres/tests/postgres/durability.rs`. Without the fix the appends were confirmed. `a_list_with_too_few_names_of_other_servers_is_refused` is beside them.

## Cost

To name the standbys, the server copies the state of every session. On a crowded machine the last statement of each call took 0.22 ms in place of 0.12, and 0.51 ms
with 300 connections. A standby that has connected again does not count until its old connection has gone, which can take `wal_sender_timeout`.
Commits wait for that if the other standby is down. Two servers that shared one name, and worked, must be given two.

## What is left

A copy of a *standby* has that standby's name. While both follow, the name has what both have. While the standby is away, the copy confirms commits alone, and a failover
that asks only the first two standbys loses them. `a_copy_that_follows_under_the_name_of_a_standby_that_is_away_confirms_nothing` shows it, and is expected to fail.

No fix was built, since nothing that a worker can see tells these apart:

1. Standby B is lost. A copy of it takes its place on another machine, and the failover tool is told. Then C fails.
2. The same, but the copy is for reports, and the tool is not told. B may come back.

Every server and worker has the same state and the same messages. Only the tool's own list differs. In the first, two of three servers are up, and commits must go on. In the second they must not.
A replication slot does not help, since the copy has its source's `primary_slot_name`. Nor does a worker's URL say whom the tool will ask: it need only reach the primary, and may name a proxy.
So this is akin to [X5](exclusions.md#x5-on-postgresql-a-careless-failover-is-the-operators-to-prevent). The commit is on two servers, and a tool that asks all that have followed keeps it.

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

## A copy of a standby

A copy of a *standby* has that standby's name. While the standby was away, the copy confirmed commits alone, and a failover that asked only the first two standbys lost one.

We had thought that no worker could tell this from a replacement, since only the failover tool's list differs. But the operator gives workers that list too, as the URL.

| Option | Outcome |
|---|---|
| A replication slot | The copy has its source's `primary_slot_name`. |
| The first connection of each name, and its address | Misses a copy that comes while the standby is away, and a worker that starts then. On one host or behind one gateway, a copy that connects again passes. Kept for URLs that name no standbys. |
| The same, remembered in a table | Still misses the first case, and every replacement that overlaps needs an operator to clear a row. Not built. |
| Ask the URL's standbys on every call | A second round trip on each commit. Not built. |
| **Ask them once for each replication connection** | Stateless, and covers all those cases. Chosen. |

Neither end of a replication connection knows the other's process. So a [roll call](../../crates/postgres/src/standbys/roll_call.rs) notes the standby's receiver, lists the primary's senders of that name, logs a message, and waits until
the same receiver has flushed it on the same timeline. Its connection was then in the list, and the name counts when all on the list have a commit. When one of them goes, the standby is asked again.
Roll calls run beside the calls, one for each server, so a silent standby delays nothing.

A URL may name as many servers as the list and yet no standby: three proxies, or three servers of four when the tool lists only the fourth. Both show in the answers, and fall back on the second option.

Two mistakes were found by `a_copy_that_stays_with_a_deposed_primary_confirms_nothing`. Answers were kept for each server, so a deposed primary's roll calls displaced its heir's. And after a change of timeline,
`pg_stat_wal_receiver.conninfo` shows the setting as it was typed, with no fallback name, so no standby was known after any failover.

The tests are in `crates/postgres/tests/postgres/standbys.rs`. The one that was expected to fail had one real standby take the other's name, which a failover does ask. It now uses a fourth server.

**Cost.** Workers must be able to reach standbys. One that reaches only the primary goes on while the replication connections that it knows last, and cannot join. A standby that moves counts once the URL has it.
The last statement of each call took 0.090 to 0.105 ms, and 0.096 to 0.111 before, in three alternate runs of `pgbench`. At 1,000 rides a second on two workers, 8,801 calls needed 16 more looks and 4 roll calls of standbys.
Whole runs on a crowded machine showed nothing sure. In five pairs, the median was 11.0, 12.5, 18.8, 12.0 and 14.0 ms, against 5.8, 5.5, 10.8, 19.7 and 12.5 at `cab0d3a5`. With no look at the standbys at all it was 16.6 and 20.0.

## An independent check

Three more ways for a copy to confirm a commit alone, each with a test that failed:

- **A standby that refused the login** made the worker fall back on the second option. Now it does not count, like a silent one. No worker could use it after a failover either.
- **A standby that followed the other standby** answered a roll call for the copy's connection. Now one whose source is another server of the URL does not count.
- **The second option was weaker than `cab0d3a5`.** After a restart of the primary the copy may connect first. It was then taken for the standby, and counted while the real one lagged. Now every connection of a name must have the commit again.

A worker joins with one standby down, or by one service's name. With standbys that it can never reach, the URL must leave them out: to count a silent standby's name would bring the bug back.

Nothing was added to a commit's path. At 500 rides a second, the servers' logs showed the same four statements in one round trip for each call, and 8 more looks in 9,864 calls, against none in 8,695 at `cab0d3a5`.
In that one pair of runs the median was 5.9 ms against 11.1, so the earlier differences are within the machine's noise.

## What was left

This is [closed since](r3-8-postgres-counts-what-it-has-not-checked.md): such a URL is refused.

With a URL that names no standbys, a copy that comes while its standby is away is a replacement in all that a worker can see, as in [X5](exclusions.md#x5-on-postgresql-a-careless-failover-is-the-operators-to-prevent).
To remember each name's address would refuse every standby that comes back at a new one, as pods do.

It shows on real processes: with both standbys down, a payment was acknowledged that was in neither's log. With every server in the URL, none was.
`a_failover_loses_nothing_that_a_copy_has_confirmed_though_the_url_names_no_standbys` was expected to fail. In `a_standby_that_comes_back_alone_counts_though_the_url_names_no_standbys` the primary shows the same name and address, and commits must go on.
So a worker can serve both or neither. These would serve neither, and were weighed but not built:

| Option | Why not |
|---|---|
| [Refuse such a URL](../limits-rechecked.md) without `--accept-weaker-durability` | It would close the bug. But `09bb36ff` tells users how to run behind one service or proxy, and has `--primary-is-listed` just for that. Those who cannot reach their standbys would have to pass a flag that also drops the checks of `fsync`, of the list and of what standbys have flushed. |
| Refuse it, but for drills and with `--primary-is-listed` | The bug stays where that flag is used, and other clusters behind a service still stop. |
| Wait for every listed name | One standby that is down would stop every commit, and so would each failover. |

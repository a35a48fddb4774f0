# 50. A worker on a restored copy of PostgreSQL froze keys in the live cluster

## How it showed

A `pg_dump` was restored to a scratch database, and a worker was started on that. A key that it used was then out of reach in the live
cluster, long after the drill was over.

## Cause

The copy had the cluster's id, and the live workers' addresses. Its worker asked them for keys, under a tenure that only the copy had begun.
A live holder handed a key over, and nothing in its own cluster would ever retire that tenure.

## Fix

That of [bug 2](02-worker-outlives-its-store.md). A copy is another incarnation. Its first worker retires every tenure that the copy lists, so it
has nobody to ask. And workers greet each other with their incarnation, and turn away any other.

## Test

`a_worker_on_a_copy_of_the_database_leaves_the_live_cluster_alone`, in `crates/cli/tests/end_to_end/going_back.rs`. With the old program, a request for the key never got an outcome.

## What a review found

With two shards, a drill's worker that named one copy and one live shard made a succession of its own there. That stopped the live workers until a primary was
restarted. It also wrote back the live shard's journals, partly to the copy, and trimmed them: under load, five acknowledged commits were lost.

To that worker, this looked just like a restore of one shard to other servers. The difference is that the live workers still hear from all their shards, so they now leave
a [heartbeat](../../crates/postgres/src/heartbeat.rs) in each while they do. No worker joins while another incarnation's is recent, and one that is starting exits
if it goes on. A worker does not wait for the incarnation that it has seen end, so a failover takes no longer.

`a_drill_is_refused_a_live_shard_and_given_copies_of_them_all`, in `crates/postgres/tests/postgres/one_shard.rs`, was given that shard before. The tests after it show who need not wait.

At first a heartbeat rested on the answers of a second before, so a worker that had been paused left one more. When fifteen woke a second apart, after a real restore
to other servers, the new worker took them for a running cluster and exited. Each now asks every shard just before it leaves one.
`a_worker_that_wakes_to_find_a_shard_gone_leaves_no_heartbeat` failed before.

## What is left

If the live workers are down, or have not heard from all their shards for five seconds, such a drill still takes the live shard, and acknowledged commits are lost.
`a_drill_is_refused_a_live_shard_while_the_live_workers_are_down` is expected to fail. Compare:

1. The workers are stopped. A shard's backup is restored to other servers for a drill, and a worker is given that URL and, by mistake, the other shard's.
2. The same steps are taken because that shard is lost, which is [the documented restore](../../docs/postgresql.md#what-a-failover-tool-must-guarantee).

The worker has the same arguments and reads the same bytes, so it does the same, and in the second it must serve. No longer wait helps, since an outage may be longer.
Nor would it help to keep the journals that it recovers: its own workflows then change live keys, from values that are out of date.
To ask after the old servers would need their addresses, and would still fail in the outages that matter. So only the operator can say which it is. A flag
for that would change the documented restore, and one that stayed on a command line would be copied to the next drill. It has not been tried.

Workers that were left with a replaced shard's old servers can take the others back in the same way, if that primary is restarted and the new workers then stall or fail over.
To them it is a restore of that shard from an old disk, which running workers must follow. That is a primary that was started from an old disk, and so is [X5](exclusions.md#x5-on-postgresql-a-careless-failover-is-the-operators-to-prevent).

## Cost

With several shards, each worker updates a row in each once a second, after an empty read, which the first shard used to be spared. If every worker is restarted during a failover,
they may wait up to five seconds more, or ten if a server's clock was set back. A shard cannot be replaced while its old servers and their workers both run.

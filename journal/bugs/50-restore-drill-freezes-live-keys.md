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

## While the live workers are down

With no heartbeat, such a drill still took the live shard. Its worker has the same arguments, and reads the same bytes, as one after a real restore of that shard to other servers.
No wait can tell them apart, so now the operator does. Each shard [remembers](../../crates/postgres/src/topology.rs) where workers found all the shards. If one is still where
it was and another is not, a worker writes nothing, and gives a code for `--confirm-shards`. That is a digest of the shards' lives and of the last generation that they remember.
So it is no use for the next drill, or a second time, and it does not overrule a heartbeat. A drill with copies of all the shards is asked nothing, so nobody learns to confirm by habit.

The same check stops workers that were left with a replaced shard's old servers. They used to take the others back once that primary had restarted.

The tests are in `crates/postgres/tests/postgres/moves.rs`. Without the check, `a_drill_is_refused_a_live_shard_while_the_live_workers_are_down` and five more were given the shard.

## What is left

A copy of a shard's *disk*, reached at that shard's own address, still passes, as when a drill's machine has the live cluster's tunnels and only one was pointed elsewhere.
`a_drill_is_refused_a_live_shard_though_a_copied_disk_is_at_the_others_own_address` is expected to fail. We compared system identifiers, which catches a dump on other servers, but a disk keeps its own.
Such a copy has the bytes and the address that a promoted standby would, so to refuse it is to need an operator for every failover. The server's own IP address changes in a failover too.

For the same reason a running worker follows its own URLs, wherever they are pointed. And if every shard is a copy of a disk or a live one, and the live one has both failed over and been
given wholly new names since a worker last joined, it is taken for a copy too.

## Cost

With several shards, each worker updates a row in each once a second, after an empty read, which the first shard used to be spared. If every worker is restarted during a failover,
they may wait up to five seconds more, or ten if a server's clock was set back. A shard cannot be replaced while its old servers and their workers both run.

PostgreSQL's schema is 12. A restore of some shards to other servers needs an operator's code, and so do [a few changes of address](../../docs/postgresql.md#drills-and-shards-that-move).
With several shards, a worker makes two more connections to each as it joins, one after the other, which adds to every failover.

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
No wait can tell them apart, so now the operator does. Each shard [remembers](../../crates/postgres/src/rollback/topology.rs) where workers found all the shards. If one is still where
it was and another is not, a worker writes nothing, and gives a code for `--confirm-shards`. That is a digest of the shards' lives and of the last generation that they remember.
So it is no use for the next drill, or a second time, and it does not overrule a heartbeat. A drill with copies of all the shards is asked nothing, so nobody learns to confirm by habit.

The same check stops workers that were left with a replaced shard's old servers. They used to take the others back once that primary had restarted.

The tests are in `crates/postgres/tests/postgres/moves.rs`. Without the check, `a_drill_is_refused_a_live_shard_while_the_live_workers_are_down` and five more were given the shard.

## What a second review found

Each has a test in `moves.rs` that failed before.

- **Only the shards with the highest generation had a say**, though a drill's copy counts in a history of its own. One that is still in the life that it remembers has forgotten nothing, so it now has a say too.
- **A drill's running worker followed its names to a live shard.** Such a shard now yields to a running worker only if it has served that worker's incarnation.
- **One gateway's IP address stood for every server behind it**, so a copy there passed under any name. The server's own address must now match as well.
- **Workers that were left with a replaced shard took the cluster back** when another was made anew under its old names, since that then had no say. It has for a running worker.
- **A running worker with names of its own was refused after two quick failovers**, if only others had joined between them. Its names now hold until a shard moves.
- **A user that may not call `pg_control_system()` could not start a worker.** It now does without.

## What a third review found

Three ways that had been left open have a fix. Their tests in `moves.rs` failed before.

- **A live shard that had restarted or failed over was taken for a copy under new names**, if the rest were copies of disks. A server knows its own address, so that now counts too.
- **A drill's running worker followed a name to a live shard that had restarted**, since only one in its old life had a say against a higher generation. Now any has that is not from a dump.
- **Without `pg_control_system()`, a dump at a shard's own address passed.** It must now have the same tables, or be on a server that has not restarted.

## What no address shows

**A copy of a shard's *disk*, reached at that shard's own address, still passes**, as when a drill's machine has the live cluster's tunnels and only one was pointed elsewhere.
`a_drill_is_refused_a_live_shard_though_a_copied_disk_is_at_the_others_own_address` failed. Stop the workers, and compare:

1. A shard's primary is lost. Its standbys are detached, one is promoted, and the shard's address is pointed at it. A worker is started.
2. The same standbys are detached and one is promoted, for a drill. Only the drill's machine points the address at it. A worker is started there.

Every server that the worker can reach has the same bytes in both, and the worker has the same arguments and no state. They differ only in what the operator means to do with a primary
that it cannot reach. So no check can serve the first and refuse the second, and the first is every failover that no running worker saw.

We tried system identifiers, which catch a dump on other servers, but a disk keeps its own. We also tried asking every worker that starts for a code whenever a shard is in a new life.
That refused this drill, and with it every start after a failover or a restart: `a_failover_needs_no_code_unless_the_url_has_lost_most_of_its_servers` failed. No cluster would come back
from a power cut by itself, and a code that is asked for so often would be given in the drill too.

**So does a live shard that has failed over to a server that no worker has known**, if the rest are copies of disks.
`a_drill_with_copied_disks_is_refused_a_live_shard_at_a_server_that_no_worker_has_known` failed. Stop the workers, promote a standby of each shard that was in no URL, and compare:

1. Both were promoted for a drill, and the old primaries run on.
2. One was promoted because its primary was lost, and is now the live shard.

The drill's worker again has the same arguments and reads the same bytes, so it must serve both or neither. The test takes just those steps, and is either. We tried the servers' own addresses, which
catch a server that some URL has named, but not this one. A code is no answer: every drill on disks would need one, and an operator who takes the live shard for a copy would give it.

## A mark

Both arguments assume that the drill's worker has the same arguments as a live one, and that a copy has the same bytes as its source. The operator knows better on both counts, and can say so at no cost to a failover.
A copy is now [marked](../../crates/postgres/src/connection/drill.rs), and `--drill` requires the mark on every connection, before anything is written. Other workers refuse it. So one slip is harmless: a live URL, a forgotten mark, or a forgotten flag.
Unlike a code, the mark is set where the copy is made, and not in answer to a refusal at a URL that may be wrong. Both tests now pass, and fail without the check.

The mark is a comment on the schema. A column would have needed a migration before an old backup could be drilled, and a setting of the database needs a superuser. We did not mark the *live* shards instead, since a copy would inherit that.
A copy with no mark, under a worker with no flag, is a real restore, and the checks above still guard it.

## Cost

With several shards, each worker updates a row in each once a second, after an empty read, which the first shard used to be spared. If every worker is restarted during a failover,
they may wait up to five seconds more, or ten if a server's clock was set back. A shard cannot be replaced while its old servers and their workers both run.

This made PostgreSQL's schema 12. A restore of some shards to other servers needs an operator's code, and so do [a few other restores and changes of address](../../docs/operations/postgresql.md#drills-and-shards-that-move).
With several shards, a worker makes two more connections to each as it joins, one after the other, which adds to every failover.

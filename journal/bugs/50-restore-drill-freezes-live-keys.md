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

## Cost

None beyond bug 2's.

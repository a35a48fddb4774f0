# An emptied PostgreSQL database passed for a new cluster

## How it showed

An independent check of PostgreSQL dropped the schema, as the first step of a restore does, and restarted a worker that had no `--cluster-id`. The worker became ready, and said that a key and an id were absent. A retry would have paid twice.

## Cause

A worker made tables wherever all its databases had none. Only the optional `--cluster-id` stopped it.

## Fix

A worker makes no tables. `leaseflow worker --create` does, and exits, as `store --create` does for our own store. It cannot be set in a file or a variable.

- It may be repeated until a worker has used the cluster, so a creation that is cut short between two shards can be finished. After that it is refused while any shard has tables, so one emptied shard is never made anew.
- It is refused with `--cluster-id`. Under the old id, running workers would take the new cluster for theirs, with every key gone.

| Other option | Why not |
|---|---|
| Require `--cluster-id`, and create under it | An emptied database would still be created again, under that id. |
| Leave a mark outside the schema | It goes with a dropped database, and a wrong URL has none. |
| `cluster up` runs `worker --create` | Its program may be the previous release, which lacks the flag. So it calls the same code itself, and `cluster.json` says whether that is still to do. |

## Test

`an_emptied_shard_is_never_taken_for_a_new_one`, and on real processes `a_worker_refuses_an_emptied_database_until_an_operator_creates_a_new_cluster`.

## Cost

One more command for a new cluster. A script that runs `--create` before every start has the old bug.

# One node that was left from an earlier store made the new one erase its data

## How it showed

It was found in looking for siblings of [bug 2](02-worker-outlives-its-store.md). A store had replaced a founder by node 3. It was lost, and its
founders were created again under the same cluster id, as for a restore. They served, and acknowledged writes. Then node 3 came back with its old disk.

Within a second the new store was down. Two founders set their data aside. The third took itself for removed, and erased every replica at its next start.

## Cause

The cluster id was all that told one store from another. Node 3 spread its placement map, whose moves came from logs that no longer existed, and
so were later than any of the new store's. An incarnation did not help: it shuts out workers, and nodes must go on from one to the next.

## Fix

Each founder draws a nonce when it is created. The nonces spread with the placement map, and together name the store's *creation*. That is settled
before any group first serves, since all founders must meet by then. A node turns away a caller that names another creation, and says why.
No process merges the map of another, so no worker or command carries it across.

A founder that is created again while the others are not takes their creation, and rejoins as an old disk, as before. It takes it only from a founder:
an added node may be all that is left of the earlier store.

A node with no placement map, as on an empty folder, keeps the first creation that it hears of. At first a node of the earlier store, which calls often, won
that race in 3 starts of 8, and a founder with a new disk stayed out. So such a node now asks the founders before it listens to anybody else.
If none answers and the earlier store does, it stays out and logs why. Stop the old nodes, and empty its folder again. A store with a founder that was never created has no settled creation, and is no safer than before.

## Test

In `crates/store/src/simulation/creations.rs`, `a_node_that_is_left_from_an_earlier_store_does_the_new_one_no_harm` and
`nor_does_one_that_runs_while_the_new_store_is_created` failed without the fix. `an_empty_disk_joins_the_founders_though_the_earlier_store_is_heard_first`
failed without the wait for the founders. The other two guard against false refusals.
On real processes, after a `replace`, an `add` and a `spread`, the new store kept every write.

## Cost

The store's format is now 19: a greeting has up to 11 more bytes, and a placement map as many for each founder.
A founder that is created again by mistake, when no other founder is running, waits until one is or until its folder is emptied.
An empty disk is one round trip later in asking the added nodes, or a second if a founder is silent.

## What is left

The fix brought [a smaller bug](r2-50-founders-turn-each-other-away.md), which has been mended since.

# Removed nodes undid a restore, and a running worker wrecked one

An independent check of the core found three bugs on real processes.

| Steps | What happened |
|---|---|
| Two nodes are replaced. The store is put back to images from before that, and the two are removed as `status` advises. They are started once more, as `stores remove` advises. | They took the store over, and 60 of 60 later writes were lost. |
| All disks are put back to before a `stores spread`, beneath a running worker. | The worker told the nodes of the new group. They waited for it for ever. |
| Two disks go back to before a `stores replace`, the new node loses its disk, and the operator goes on without it. | The logs and the maps named different members, so every write had two copies. |

## Cause

`PlacementMap::merge` kept the later move or group, though it might be of a history that the store had given up. And a removal ended a restored store's wait without skipping terms.

## Fix

[Rulings](../rulings.md), which also has what we rejected and what is left. A removal that ends such a wait now skips terms and makes a ruling, but gives up no data: the removed node stops with it.

**Cost.** A field of the map, from version 27. A group that has gone on without a node logs one more entry, and then counts as moved, so its preferred leader may change.
A node that is cut off from every other no longer hears of moves from workers.

**Tests.** The scripts in `simulation/given_up.rs`. The planted bugs are `map-ignores-a-ruling`, `removal-makes-no-ruling`, `given-up-log-has-a-say`, `client-tells-of-its-groups` and `lost-move-stays-in-the-map`.

# With no fault, a store node's log fills its disk, and the node may never start again

**Open.** An independent check of the core, by a model, found it on `4ff888ae`. It breaks P80 and P141.

**How to see it.** One node has six record groups, `cache-mib` 8192, the default reserve and 4 GiB of ext4, which meets [the manual's sizing](../../docs/operations/running.md#disk). Two clients keep rewriting 1,000 values of 60 KB that do not compress.
Writes are refused at the reserve, but the log grows on until the disk is full, and the node stops.

| Run | Seen |
|---|---|
| As above | 28 stops, with 3,839 MiB of log beside 75 MiB of tables. The node was still stopping and starting at the end, and deletes timed out. |
| The same again | One stop. The node recovered, and was filling again at the end. |
| `cache-mib` 256 on 2 GiB, twice | One run stopped, and the other came within 17 MiB. |
| With room to spare | The log reached 4,955 MiB for 8 groups, where P80 allows 2,048. |
| Values that compress | No stop |

Only one replica was tried. Replicas have the same log, so they should be expected to fill together.

**The cause.** `Logs::open` (`crates/store-node/src/log/mod.rs`) sets `purge_threshold` to one share for each group, but a group keeps up to 1.5 shares. `Retention::unpurged_bytes` (`crates/store/src/storage/retention.rs`) supposes that records' entries compress to a half.
If they do not, every purge copies the live log to the rewrite queue, while the old files are kept for reuse. Neither `Logs::purge` nor `bound_rewrite_queue` asks `Volume` for room, and the reserve has no term for that copy.
The journals' log also grew during the copy, from 589 to 1,495 MiB, probably because one loop reclaims both logs.

**The proposed fix**, which nobody has tried. Set the threshold above what the groups can keep in compressed bytes, or count retention in those. Have a rewrite ask `Volume::allot`, and count it in `reserve_bytes`.
While a node is short of room, and at its start too, cut retention and free the spare files.

`tools/promise-check/run known:log-rewrite` shows it, and is expected to fail.

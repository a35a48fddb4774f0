# Beside a hung disk, a node that every write needs fills with no write refused

**Open.** An independent check of the core, by a model, found it on `4ff888ae`. It breaks P141.

**How to see it.** Freeze the file system of store node 2, and wait until its status has `hung_ms`. Leave node 1 with 90 MiB of disk and a reserve of 64, and go on writing.
In two runs of two, node 1 took about 150 writes inside its reserve, had none refused, filled and stopped. The store then had no majority until that node had restarted, after which a delete succeeded.
If node 2 is killed instead, writes are refused in time. Beside [a replica that cannot catch up](r5-disks-replica-that-cannot-catch-up-is-ready.md), refusals came 59 writes late, and no node stopped.

**The cause.** `is_needed` (`crates/store-node/src/node/room.rs`) counts on every other node that has no `fault` and is not short of room.

**The proposed fix**, which nobody has tried. For each group, count only the replicas that vote, are not behind, and have no `hung_ms`.

`tools/promise-check/run known:beside-a-hung-disk` shows it, and is expected to fail.

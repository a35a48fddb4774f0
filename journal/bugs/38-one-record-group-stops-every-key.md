# 38. One record group without a majority soon stopped every key

## How it showed

With two of a record group's three replicas dead, workers went on for a while, and then answered nothing, even reads of keys in
sound groups. `/readyz` stayed at 200. Journal nodes meanwhile kept 32 MiB for each worker, several times over.

## Cause

A journal is trimmed only as a prefix. One after-image for the lost group pinned every later entry, and at 32 MiB no job started.
Keys that had left were not forgotten either, since that waited for the same prefix.

## Fix

A shard that has taken no write-back for two seconds is *stuck*.

- What it lacks is [carried forward](../../crates/engine/src/commit/tail.rs): appended again, in entries of a new kind, once that frees at
  least as much. The journal is then trimmed up to those entries.
- Its bytes do not count towards the 32 MiB. At its worker's share of 16 MiB, and 8 at most, work that needs a stuck shard is turned away as `unavailable`. Its keys are not evicted.
- That bound is shared because journal nodes still take several times the backlog in memory, in the copies that a checkpoint makes. With 8 MiB for each
  of six workers, and large values, the journals came to 78 MiB and their nodes to 800. They now come to 27 and 460.
- A key that has left is forgotten once its own shard has it.
- A backup or a listing reads a live journal up to the end that it first saw, and would have missed what was carried past that. So a
  [scan](../../crates/engine/src/commit/scan.rs) reads on through carried entries, and takes each key's highest stamp.

Trimming holes out of a journal was the other way. It would have kept whole entries for the sake of one after-image each, and changed both stores.

## Test

[`scripts/lost_shard.rs`](../../crates/engine/src/scripts/lost_shard.rs). All failed before, most with "expected a commit, not None".
The simulator checks that each carried after-image was already durable, and two bugs are planted in the new code.

## Cost

A new kind of journal entry. While a shard is stuck, a worker may append about twice as much, and the more workers there are, the sooner that shard's work is turned away. A shard that is slow, but takes a call
every two seconds, still slows all of a worker's work, as before.

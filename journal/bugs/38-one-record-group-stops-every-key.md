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
  of six workers, and large values, the journals came to 78 MiB and their nodes to 800. Sharing it brought those to 27 and 460.
- A checkpoint encoded the journals, cut that up, and copied it to a batch and then to a memtable, and two of those grew by doubling. It now encodes straight into
  parts, and writes 8 MiB or more as a run. With four workers and journals of about 25 MiB, those nodes peaked at 260 MiB or so, where they had at 400 to 480, and at 160
  before the outage. Neither figure grew over an outage of minutes.
- A key that has left is forgotten once its own shard has it.
- A backup or a listing reads a live journal up to the end that it first saw, and would have missed what was carried past that. So a
  [scan](../../crates/engine/src/commit/scan.rs) reads on through carried entries, and takes each key's highest stamp.

Trimming holes out of a journal was the other way. It would have kept whole entries for the sake of one after-image each, and changed both stores.

## On a full link

A shard also seems stuck if its write-backs are only slow to cross, and each one that newly does so calls for another carry. On real processes, with 20 Mbit/s for all that was sent to
the store nodes, a burst of 1,000 writes of 60 KB took a journal from 27 MB to 272 MB, all of which had to be appended before any other commit. Now nothing is carried while entries wait for a
place in the pipeline. The journal then peaked at 59 MB, and the worker served again after 130 s. `nothing_is_carried_until_the_journal_has_caught_up` saw a carry behind such a queue.
Some carries are still made in vain there, one after another.

Steady load cannot put a carry off for ever: at the journal's bound no job starts, so the queue drains. With one group out, and 160 clients filling a link of 500 Mbit/s,
a worker made as many commits as without this rule, and the longest gap between two was 0.8 s either way.

## Test

[`scripts/lost_shard.rs`](../../crates/engine/src/scripts/lost_shard.rs). All failed before, most with "expected a commit, not None".
The simulator checks that each carried after-image was already durable, and two bugs are planted in the new code.
`a_few_rows_that_are_very_large_go_straight_to_a_file`, in `crates/store-node/src/table/tests.rs`, found all its rows in a memtable.

## Cost

A new kind of journal entry. While a shard is stuck, a worker may append about twice as much, and the more workers there are, the sooner that shard's work is turned away. A shard that is slow, but takes a call
every two seconds, still slows all of a worker's work, as before.

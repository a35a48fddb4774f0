# The engine in parts, and what its thread costs

## The problem

One struct had 35 fields and 149 methods, and 22 files imported each other in a circle. Its thread took 25 to 40 µs
a settle. A hot key's executor idled between batches. Write-back went in rounds of 50 ms, one call at a time, which
a leader that waits 20 ms to share an entry would have stalled.

## The design

- **[Parts](../crates/engine/src/lib.rs) that own their state**, with no circle of imports. The lease table is a lock
  manager: it knows of a job only its priority, its keys and its stage, and tells the coordinator through events.
- **One cheap path for every uncontended key**, rather than a second path for ids and receipts. A key that is claimed,
  used by one job and let go touches one entry and allocates nothing. Wallets take that path too, and a second
  one would have needed its own answer to asks, hints and rules 7 to 9. Ids keep no statistics.
- **A second part is queued behind the first**, and takes its values from it on the executor. It has about 1 ms of work.
  No part follows on a key that another worker has asked for, or that key would never be free to leave.
- **Write-back is a stream.** A shard is called when 128 facts wait for it, with eight calls in flight. Hot keys go once in
  50 ms, and are kept once in each journal entry. With little load, or many shards, a fact waits up to 500 ms.
- **One rule for batching** claims and appends, and one backoff for retries.
- **A key with no value is let go once it is idle**, unless it is hot.
- **A run that has missed once goes on past its next miss**, on a guess. Sixty undeclared keys take three runs, not 61.
- **A broken link is found by an indirect ping**, as in SWIM, and then relayed round. Relaying on silence alone would
  have doubled the traffic to a worker that is only slow.

## What it costs

The engine alone, on one thread of a quiet 32-core machine, with a store that only answers: 25,000 settles a second in turns of
eight, with 800,000 keys cached. One run each, in µs a settle.

| | Replies | Results | Requests | Polls | All |
|---|---|---|---|---|---|
| Before | 1.0 | 1.0 | 3.1 | 1.7 | 6.8 |
| **Now** | 0.7 | 0.9 | 2.4 | 1.6 | **5.6** |
| With keys of up to 46 bytes in place, and a small index for new keys | 0.7 | 1.2 | 2.7 | 1.3 | 6.0 |
| That, on huge pages | 0.7 | 1.1 | 2.0 | 1.2 | 5.0 |

In a cluster the same code costs about four times as much. With 8 workers, 110,000 settles a second and a tenth of the accounts,
for 6 s, the thread took 52, 53 and 51 µs for the last three rows. Of the 53, the kernel had 18, half of it waking other
threads. The engine's own functions had 12, its tables 5, the allocator 5, and the runtime and the store's client 5.
The samples fall on the first read of each thing in each turn. **So the aim of under 20 µs for the thread is missed.**

## What we got wrong

- We expected most of the cost to be allocations and lookups. Removing most of them gained a sixth. The rest is cold caches
  and the fixed cost of a turn.
- Longer keys in place, and a generational index, gained nothing that we could measure, and were not kept.
- We first meant to drop a fact unwritten if a later one about its key was durable. A backup that is paging through the
  journal could then miss both.
- Parts of 256 jobs on a 60 KB key took 25 ms, and a bystander that shared a key with one waited for two.

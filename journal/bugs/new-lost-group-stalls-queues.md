# While one record group had no majority, every topic and timer waited

## How it showed

With [38](38-one-record-group-stops-every-key.md) fixed, keys of sound groups went on, but events and timers stopped across the cluster until the group was back.
The runbook says that only requests that need the group wait.

## Cause

A queue is made of ordinary keys, and each hashes to a shard of its own, so every queue needed every shard.

- Each chunk is a new key. A worker sorts its outboxes in one transaction, which waited for the first chunk whose name fell in the lost shard, and then tried the same again.
- That transaction also needs the worker's list of links and 16 of its outboxes, and a first event needs the registry. A new worker could claim none that were there.
- A consumer opens up to 64 chunks in one transaction, and so waited if any was there. Likewise for a page of the index.
- Links to an index that was there would have filled the list, which stops the sorting for all queues.

## Fix

A worker [takes a shard for lost](../../crates/engine/src/health/suspects.rs) when it has answered no claim, or taken no write-back, for two seconds. The second matters: on real
processes a leader with no majority went on granting keys to the workers that it knew, and they went on making chunks that no new worker could reach. Then:

- A new chunk keeps its name, and so its events their ids, but goes under [a spare key](../../crates/engine/src/layers/queues/sites.rs) in a shard that answers. Its pointer says which. An
  acknowledgement looks at its own key and then at the spares, and succeeds only if it finds the chunk or has seen them all. A restore puts it under its own key.
- The registry, the directory and [a tenure's list](../../crates/engine/src/layers/queues/lists.rs) have spares too. New pages and made-up timer ids get names in other shards.
- Steps pass over the outboxes, chunks and pages that are there, and never take them for empty. One that was already waiting is run again without them.
- Links to a lost index are tried for 100 ms, and parked in keys of their own once there are many. They come back when that index answers, whatever else is still lost.
- A `receive` that waits for a page there is tried up to three times, by when the loss is known. Before, one or two were `unknown`, and the scripts allowed that. Now they allow none.

| Other ways | Why not |
|---|---|
| Sort each outbox by itself, and leave one that fails | Tried: 2 of 20 events came, since later commits append to the outbox that is stuck. |
| Name the chunk again | That changes its events' ids, and a backup that holds the outbox would give them the first ones. |
| Choose the name when the first event is posted | Nobody knows then that the shard is lost, so the first events would still be stuck, with all in their outboxes. |
| Keep a queue's keys in its index's slot | One topic, and all timers, could never outgrow one group. |

## On a slow link

At first a worker read all the keys of a late claim, to see whether their shard answered. But a claim is also late if its values are large, and then they came several times over,
even where nobody used queues. At 20 Mbit/s, reading 28 MB of cold keys took 43 s instead of 14, and with two clients 6 of 8 requests timed out. Now one key is read, drawn anew each time, and
that takes 15 s. In `crates/engine/src/scripts/lost_shard.rs`, `a_late_claim_does_not_have_all_its_values_sent_again` saw all 20 read. If only one group of a split shard is out, it may take a few draws to notice: in a script, up to 10 s if it had one of the claim's 8 keys, and 26 s if one of 32.

## If a worker dies meanwhile

Only a worker that has set timers watches their index, and the sweeper took that over when the worker was retired. But no tenure is retired until every shard has answered. So if
the only such worker died in an outage, no timer ran until its end. The sweeper now looks as soon as a tenure has ended, even if it cannot read the registry.
`timers_go_on_if_the_worker_that_set_them_dies_while_a_shard_is_lost`, in `crates/worker/tests/worker/queues.rs`, saw the timer never run. It costs up to five more reads for each tenure that ends.

What it had yet to link waited for its retirement too: on real processes, one or two events of each topic. Now the sweeper sorts the outboxes of a tenure that has only ended, twice a second until it is retired.
That is an ordinary transaction, which gets each key only once its shard has recovered it. The outboxes are deleted only after the retirement, since the worker may still be running.
No tenure holds up the sweep of another, and nor does a registry that is out of reach. A leader with no majority answers claims of the dead worker's keys at once, so a step that waits for those has their group checked too.
`events_that_a_dead_worker_had_yet_to_queue_do_not_wait_for_a_shard_that_they_do_not_need` and `the_sweeper_finds_that_a_shard_is_lost_though_it_answers_claims` failed without these.

## What still needs the group

- A topic whose index is there. All timers share one index. If some worker has that already, links that take under 100 ms go on.
- Messages in chunks or pages that are there, which includes some from the first two seconds. A timer whose id or keys are there.
- An acknowledgement of an event that is gone already, if one of its keys is there. It is `unknown`, since the event might be under that key.
- On PostgreSQL, the keys of workers whose journals are in that shard. They may include any index, and the registry, which a tenure needs for its first event.
- A new chunk, if the groups of its own key and of all four spares are out.

A shard was at first avoided whole, though only one of its groups was out. That is [a bug of its own](new-lost-group-holds-up-its-shard.md).

## Test

[`scripts/lost_queues.rs`](../../crates/engine/src/scripts/lost_queues.rs). Before, 2 of 20 events came during the outage. The simulator now often loses a shard for seconds
while events are posted and other faults strike, and must reach spare chunks, spare lists and parked links. Three bugs are planted in the new code.

## Cost

With every shard up, acknowledging a chunk that is gone takes up to four more claims, and the oldest worker reads up to four more records each second, and at each retirement.
A shard that is half a second late with a claim is also read, for one key, at most five times a second by each worker. With values of 60 KB on that slow link, that adds up to a fifth to the traffic. In an outage, events are about two seconds late at first. A `receive` for a lost index may take
three seconds to fail, until that is known. The sweeper reads five records twice a second while a tenure awaits its retirement. While some index is lost, the others' events are up to 100 ms later. The queues' keys and steps have changed, within store format 17, schema 11 and peer protocol 11. Outboxes have not.

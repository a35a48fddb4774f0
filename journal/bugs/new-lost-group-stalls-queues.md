# While one record group has no majority, every topic and timer waits

Still open. It delays, and loses nothing: all comes once the group is back.

## How it showed

With [38](38-one-record-group-stops-every-key.md) fixed, keys of sound groups went on, but events and timers stopped across the cluster. The runbook says that only requests that need the group wait.

## Cause

A queue is made of ordinary keys, and each hashes to a group of its own, so every queue needs every group.

- Each chunk is a new key. A worker sorts its outboxes in one transaction, which waits for the first chunk whose name falls in the lost group. It then tries the same again, with all
  that has been posted since, of any topic. With three groups, that takes about three chunks.
- That transaction also needs the worker's list of links and 16 or more of its 64 outboxes, which a new worker cannot claim.
- A consumer opens up to 64 chunks in one transaction, and so waits if any is in that group. Likewise for a page of the index, and for the ids of timers that are removed together.

A workflow that emits or schedules still commits while its worker has an outbox at hand with room.

## What was tried

Sorting each outbox by itself, and leaving one that fails. Still only 2 of 20 events came, since later commits append to the outbox that is stuck. Passing over that would only
use up the 64 outboxes, one for each chunk that falls in the lost group.

So chunks must avoid the group, and we found no small way to do that:

- **Naming a chunk again** changes its events' ids. A backup that holds the outbox gives them the first ids, so after a restore a consumer could not tell what it had seen.
- **The same name under another key** leaves an acknowledgement, which has only the id, to look in the lost group first.
- **Keeping a queue's keys in its index's slot** would work, with outboxes and sorting for each group apart. But one topic, and all timers, could then never outgrow one group.

The likeliest design chooses each chunk's name when its first event is posted, from groups that answer, and opens chunks group by group. That changes the outbox's format, and every step.

## Test

`a_topic_goes_on_while_a_shard_that_does_not_have_its_index_is_lost` in [`scripts/lost_shard.rs`](../../crates/engine/src/scripts/lost_shard.rs) is expected to fail: 2 of 20 events
come during the outage. It also checks that the rest come afterwards.

## Cost

None, as nothing was changed.

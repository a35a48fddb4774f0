# Confirming batches: a killed import undoes nothing, with no clock

## The problem

An import was killed while a proxy held its batch. A top-up committed, the batch came 0.3 s later, well within its timeout, and the wallet went back to the imported value.
[Four mechanisms](bugs/new-paused-worker-writes-a-late-batch.md) stood against this: dated calls, the store's clock as a second one, deadlines by that clock, and epochs of imports.
All but the last asked whether a batch was *late*. The question is whether its client was still there after the last write to its keys, and no clock can say that.

We had rejected asking the client, since its answer can be held up as the batch was. That was wrong. If the question is asked once the batch has its keys, and they are kept until the answer
comes, then any answer shows that the client lived after they were taken. That moment is the batch's place in the serial order.

## Options

| Option | Verdict |
|---|---|
| Compare-and-set on the values | Not built. It misses a write that leaves the same value, and a key that is made and deleted. |
| Compare-and-set on stamps | Not built. It never ends on a key that is written more often than once a round trip, which `an_import_over_keys_in_use_respects_their_leases` forbids. A batch could also land after a later *read*. |
| A nonce, with the executor waiting, as it did for the store's clock | Not built. The wait is now for a client, which may be far away or stopped, and every payment behind it would wait too. |
| A nonce, with the part held and no executor | Chosen |

The nonce is an ordinary answer, and the confirmation an ordinary call, which any worker forwards. So it needs nothing of a connection, and the engine does it all, where the scripts and the simulator reach it.
A batch that misses a key, such as a split counter's escrows, is held again under a new nonce. Batches that share a key, as all of a restore's do, are held in one part, or each would take a round trip in turn.

## Figures

Seconds, in alternate runs, with one worker and three store nodes and no TLS, on a machine that others kept very busy. "Far" is through a proxy with a round trip of 50 ms.

| | `cab0d3a5`, load about 40 | 8 in flight, as before | `cab0d3a5`, load about 85 | 16 in flight, and 32 for a restore |
|---|---|---|---|---|
| Import 500,000 keys | 2.15, 1.15, 1.35 | 1.24, 1.06, 0.84 | 3.28, 3.29, 2.81 | 3.07, 1.81, 1.23 |
| Import 100,000, far | 1.22, 1.15, 1.04 | 1.80, 1.75, 1.78 | 1.49, 1.44, 1.35 | 1.37, 1.29, 1.23 |
| Restore 100,000, far | 1.78, 1.70 | 3.44, 3.35 | 2.37, 2.26 | 2.34, 2.39 |
| Restore 100,000 | 0.55 | 0.46 | 0.65 | 0.74 |

A batch no longer waits twice for the meta group, but takes a second round trip to its client. From far away that lost up to half of the speed, so more batches are now in flight.

## What it costs

- A client that stops between the nonce and its confirmation leaves that batch's keys held for the rest of the try's timeout, which is 1 s at first. A deploy, a snapshot or a revocation waits as long.
  A shorter bound was considered and dropped: on a slow link a confirmation queues behind the client's other batches, for nearly as long as they take.
- The simulator showed this. With clients killed at every try and 10 s timeouts, several of its first few hundred seeds made no progress for 30 s. Its clients now time their tries as the real one does, and for a while each was killed at most once.
- The simulator also found a confirmation refused, with no fault, by a worker that had yet to hear of the nonce's tenure. It is now forwarded unless that tenure has ended.

The simulator checks that each import is ordered before everything that began after its last confirmation was sent. The planted bugs are `batch-runs-unconfirmed` and `old-nonce-confirms-a-batch-again`.

## Narrow links

A later check imported 60,000 short values through a proxy that all connections shared, while it read 50 of their keys a second. Two things went wrong.
A confirmation queued behind the other batches, with its keys held. And each of 16 short batches was timed as if it had the link to itself, so its client gave up on it, and it then held its keys for nobody.
Confirmations now have a connection of their own, and a batch is timed with those that are ahead of it.

| Seconds for the import, and for the slowest read | `cab0d3a5` | Before | A second connection alone | Both |
|---|---|---|---|---|
| 4 Mbit/s | 8.9, 0.15 | 16.7, 1.8 | 15.9, 2.1 | 8.7, 0.01 |
| 1.2 Mbit/s | 34, 0.08 | 117, 10 | | 28, 0.04 |

Ctrl-C on a fast link left up to 7% of the keys waiting, for 1.2 s at most. An import whose address passed to another cluster halfway said so, and one that moved to another worker succeeded.

The simulator's stall under endless kills was partly real. A batch was held ahead of older jobs for its keys, so an import that was killed and begun again five times a second kept a payment waiting for all 12 s of that. Those jobs now go first.
Seed 357 then showed that held batches filled the admission window, and so delayed other keys. They are now excused from it. With both mended, the simulator may again kill a client at every try.

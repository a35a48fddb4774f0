# The archive's lag

**The problem.** The goal is never to be 5 s behind. [On 300 workers](where-the-time-goes.md) the lag reached 4.8 s when calm, 12 and 19 s with a lost zone, and over 80 s when some calls to MinIO got no answer.
A cut waits for every worker's segment, and then for three more round trips of the keeper's. So the slowest of 600 requests a second sets the lag.

Breaking off the copy that lost [spoiled an object](bugs/r4-broken-off-copy-spoils-an-object.md) at full size, so a write is now left to finish.

## A request that stalls

A request was given up after 30 s. Now a second copy is sent after four times the usual time for its size, and at least half a second. That covers reads too, since the keeper reads the head before each round.

| Option | Verdict |
|---|---|
| A shorter timeout | On a link that has slowed, nothing would ever get through. |
| Keep every copy | A slow link would carry six of each. |
| **Keep the first, and replace the second at intervals that double** | Chosen. The first's time raises what is usual, and a second's does not. |

A copy that loses may land much later, so only objects that never change are sent twice, and the head. A late head hides a newer one until the next is written. The keeper took that for an archive that was put back,
and would have listed the whole log before its next cut. It now looks whether the last cut is there. A folder gets no second copy, since each call that hangs keeps a thread.

This does nothing for a server that answers nobody. A worker has one endpoint, so that needs a load balancer.

## A slow bucket

Cuts were written one at a time, so that the last one listed had no hole before it. One object for several cuts would need a new format, and every reader finds a cut by its name.
Instead **16 are written at once, and readers look for a hole among the last 16.** The head is written after them all, so a hole that it names is a loss, and any other is the end. A listing with no hole costs no further request, and an idle archive writes what it did.

What it costs: once a timeline has ended in a gap, no head names its cuts. The loss of one of its last 16 then passes for an earlier start of that gap, as the loss of its very last always did.
The last release would stop at a hole, so cuts overlap only once `archive.json` shuts it out.

A worker also gave its idle thread a whole second to pack a segment, and tried that again each minute. Among 300 busy workers one is probably always waiting so. The wait now follows the segment's size, and is 150 ms at that scale. We have not measured that by itself.

## A dead worker

Its tail was uploaded only once it was retired, which needs a leader in every record group. After a zone's loss that took 5 to 9 s, and the cuts that had piled up then went one at a time.
The upload needs only the sealed journal, so it now **begins when the tenure expires**. The journal is still trimmed only after the recovery. A tenure that is exposed waits for its retirement as before, since that decides whether there is a gap.
The keeper's death adds little: the next begins at the same expiry, and reads one cut.

This is from reading the code and the recoveries' times. It has not been run on many machines.

## Measurements

Four workers settled 200 rides a second for 60 s, with MinIO behind a proxy, on a busy machine. The old and the new ran at the same time, three times. Each figure is a run's worst lag in seconds, with the range of the medians.

| The proxy | `638abec9` | Now |
|---|---|---|
| Adds 20 ms, and never answers 1% of requests | 41, 34, 52 (22 to 24) | 1.8, 1.3, 2.1 (0.5 to 0.6) |
| Adds 0.7 s to each write | 33, 35, 35 (16 to 17) | 4.1, 4.1, 4.5 (3.1 to 3.3) |
| Adds 0.7 s to each read too | 39, 38, 41 (18 to 21) | 5.6, 5.6, 5.9 (4.1 to 4.3) |

In the last two rows the old lag grew all through the run, and the new one was steady. Reading the head while the keeper waits for the next cut would save a round trip, but leave a rival longer unseen.

`lost-zone-killed` on 12 workers, alternately, had worst lags of 20.3, 8.5 and 4.6 s before, and 4.8, 5.7 and 4.0 s after. The machine's load was over 130, and three of those runs left half of their rides or more undone, so this shows little.

## What is left

The keeper's checks list every segment, and a period has 300,000 of them at 300 workers. A base of 2 billion keys waited about a minute after its last key, probably for the listing of its pages. What such listings do to MinIO's other requests is not measured.

# Restoring through workers

Two billion keys and 20 minutes at the peak are 254 GB in 790,000 objects. The command fetched them twice, once to check and once to load, and sent them on uncompressed.
On a link of 2 Gbit/s that is about an hour, by arithmetic. The goal is 15 minutes.

| Option | Verdict |
|---|---|
| Use a standby, whose workers do the reading | It cannot stop at a time, checks nothing first, and its promotion stops the old cluster. |
| Several commands, each with a share | The queues' links need one process that sees every part, in order. |
| **The command names a part, and a worker checks or loads it** | Chosen. Only the queues' writes come back. It was first built in `8ab412e4`, before cuts came in pieces. |

The steps of a load did not change. A worker writes a part through the function that takes a batch, so the rules on abandoned, late and repeated batches hold for parts too.

## Why the command can still read

We meant to delete that. But a worker may be of the last release, or the archive may be a copy on the operator's own machine, and both work today.
The command's batches also have the congestion window that slow links need, and a backup file needs them anyway. So a part that a worker fails at is read by the command, with the same `Archive::pieces`.

| Danger | Rule |
|---|---|
| A worker dies amid a part | The command loads that part again. A write has its version, so a repeat changes nothing. |
| The URL names another copy on the worker's machine | The order has the date of the last cut, and the worker compares it before its first part. |
| A proxy answers 200 with a page of its own | The report repeats the part's name. |
| The command is killed | A worker sees it hang up within half a second, and stops. Once the cluster is open, the store turns a late write away. |
| A frozen worker holds up the parts behind its own | It is left alone for ten times as long as its failure took. `8ab412e4` dropped a worker for good after three failures, so one stall of the store would have sent all the rest through the command. |

Parts are admitted by their size, which the check finds. A fixed number would be too many cuts at the peak, or too few of a quiet day's 172,800. Each goes to the worker that has the least in hand.
They do not pass through the congestion window. That halves at any call over 2.5 s, and one cut at the peak may take longer.

On one machine there is no link to spare, and 2.2 million keys took 1.7 to 1.9 s either way, in three runs each. The command's CPU fell from 1.0 s to under 0.1.

## Reading it for 300 workers

None of this is measured. It is arithmetic for 60,000 pages of 4 MB, and 3,600 cuts that each have 300 segments and 48 MB.

| Found | Now |
|---|---|
| At most 256 batches were in flight, and a part counts for 8. So 32 of 300 workers worked, with 128 MB in hand. The benchmark's own load has 320 MB, and leaves the store half idle. | A report says how many record groups the store has, and the load has 32 batches for each. The check stays at 256, which is 2,048 requests to the archive. |
| A worker kept 16 MiB of a cut, and fetched the rest twice more, a block at a time: 1,360 requests and 112 MB for a cut. | It keeps 96 MiB, so a cut takes 300 requests. |
| Each batch asked for a view, which names every worker: about 2,000 a second from one leader. | A part asks once, and again after a failure or if the worker's own view is against the load. The store's fence never depended on that. |
| With 240 cuts in flight, one takes about 40 s, and its limit was 60. A late one fell to the command, which hands out nothing while it reads. | The limit grows with the part, and a second worker is asked before the command. |

A page is for one record group, so in a closed loop all would pile up at the slowest. The bound on parts that get ahead of a slow one prevents that, and so it was raised only to 16 for each group.

A window that follows the store's delay was left out: a cut's feedback takes 40 s, and any one stalled group would halve it. Leaving expired ids out of a base would save up to a fifth of the writes, and is untried.

## What is left

- It has not been run on separate machines, so 15 minutes for 2 billion keys is not shown.
- The queues' writes still cross the command's link. An archive that is mostly events gains little, and the command holds those of every part in flight.
- Every object is fetched twice, to check it and to load it.

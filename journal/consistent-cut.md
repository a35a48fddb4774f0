# A consistent cut, without stopping commits

## The problem

An export wrote every journal back and then scanned. Under load the scan saw some of a workflow's writes without the others, so the books of an export need not balance, and an id could be there without its effects. Nothing orders one worker's journal against another's, and a scan of billions of keys takes hours.

## Options

Only the last was built and measured.

| Option | Why not |
|---|---|
| Stop every worker, and snapshot the store | It is of one instant. But commits wait for the slowest of 300 workers, or two seconds for a paused one, and each kind of store would need snapshots that outlast a leader. |
| Scan as before, and replay journals over it | Journals could not be trimmed for the length of the scan, and an end point for each would still have to be chosen consistently. |
| Keep versions in the store | Every write pays for ever, for something done once a day. |
| **Keep one old value in the record, while a cut is open** | Chosen. It rides in facts, so handoffs, recovery and both stores carry it with no new rule but one. |

## The design

The roster opens cut *c*. A workflow is after *c* if its worker had entered *c* when it was dispatched, and its first write to a key keeps the old value as the record's past. Whoever adopts a record with that past enters *c* first (rule 13). A worker reports *c* once all it dispatched before is durable. When every member has reported or is retired, the reader writes all journals back and scans.

- **The reader holds the cut, not its tenure.** The first design tied a cut to the exporting tenure, with requests to begin and end it. But any request may arrive late, and a late *begin* would leave a cut open for the rest of that tenure. A hold that lapses after five seconds needs no cleaning up, and a backup outlives its worker being fenced.
- **Members' reports are not in the view.** They would make 300 new views for each cut. There are two.
- **Every message carries its sender's cut**, and whoever hears first pings the rest. Safety does not need it. It shrinks the moment in which workers disagree from a renewal to one trip.
- **One thin box** holds both sharers and the past, which took a record from 56 bytes to 48.

## What it is not

The cut is closed under what workflows read and replaced, but not under real time: a client can hear from a worker that has crossed, and then commit at one that has not. Ruling that out means holding answers until every worker has crossed, which is the first option again.

## Numbers

Four workers and three store nodes, 841,201 accounts, 8,000 settles a second, and a backup of 88 MB. The 32 cores had a load of 75 to 150 from other work, so only large differences mean anything, and single seconds with no backup also reached a p99 of 134 ms and 465 ms. One run of each.

| Records in a page | To the first byte | Backup | p50 before | p50 during | p99 before, most seconds | p99 during |
|---|---|---|---|---|---|---|
| 16,384 | 83 ms | 6.4 s | 12–26 ms | 20–41 ms | 30–48 ms | 116–297 ms |
| 2,048 | 141 ms | 10.3 s | 7–30 ms | 12–36 ms | 20–61 ms | 36–196 ms |

Ranges are over single seconds. No second committed fewer than 7,500. The time to the first byte is that of opening the cut, hearing from every worker and writing every journal back, and no commit waits for it. A shard's claims do wait behind each page of its scan, so we took the smaller page. Scanning outside the group's order of requests would remove that wait, and is not done.

Restoring 1,092,132 keys and 252,036 ids into two workers took 13.4 s, on the same busy machine.

## What went wrong

- An export that was not being read, as in `export | less`, kept all others waiting for a minute. Now it gives way after five seconds, if another wants the turn.
- A part's size was bounded by what it wrote, but its entry also carries the pasts. Small writes over large values made an entry that the store would refuse.
- A restore's batch was taken for a replay when any of its ids was already decided.
- Planting the loss of rule 13 went unnoticed, because a grant carries the cut anyway. Its script now makes the key go through the store, and catches it. The simulator's first 1,000 seeds still do not.
- A past is dropped only when its key is next journaled. Nothing sweeps up those of keys that left every cache during a backup.

In 5,000 simulated seeds, 10,524 cuts were read under faults, with 545,342 pasts and 1,224 split counters among them, and every one was consistent. Two of those seeds found a livelock in routing, since fixed.

# Stalls at handovers, in a lost zone, and after an overload

All runs were secured, at scale 0.01, with three store nodes on tmpfs. The machine had 32 cores and a load average of 50 to 280, though the runs had priority.
Each figure is **one run**, of 18 to 60 s. So they point to causes, and do not rank versions.

## A lost zone: the bench's own stall

With `--zones 3`, six workers and 30,000 a second, a zone's return cost most of a second. The first guesses were the returning store node's catching up, and cold workers.
But the logs had "the link is broken" as workers *first* wrote to each other, and a healthy worker was fenced as unreachable, before any fault. So dials were slow.

The relay between zones read `/proc/net/tcp` to learn who had dialled it. With 88,000 sockets on the machine, that took 0.3 s, and 1.6 s for 30 at once.
Now it [asks the kernel about one socket](../tools/bench/src/zones/callers.rs), which takes 0.1 ms.

| | Killed, before | After | Silent, before | After |
|---|---|---|---|---|
| Unanswered | 0 | 0 | 0 | 0 |
| Waits normal again after | 0.5 s | 0.7 s | 2.1 s | 1.2 s |
| Worst later second's p99, without the zone | 22 ms | 30 ms | 598 ms | 42 ms |
| The same from its return on | 778 ms | 95 ms | 741 ms | 76 ms |

The later program also had the next change, a journal group for each zone, and a cheaper store.

## Handing a group over

A leader grants nothing while it logs its soft grants, and it had up to half a second's worth. Now it first logs them in three rounds while it goes on granting, as a live migration copies memory.
The log says how long each handover paused its group. With one program, in `restarted-store` at 50,000 a second:

| | Without | With |
|---|---|---|
| Drain, for four handovers | 7 to 27 ms | 1 to 7 ms |
| Whole pause at the leader | 30 to 42 ms | 21 to 37 ms |
| p99 in the second of the stop | 116 ms | 67 ms |
| And of the return | 83 ms | 69 ms |

The goal of 50 ms is **missed**. The election takes 15 to 40 ms even where nothing drains. It and each client's search for the new leader begin with TLS dials, which are the next suspect. Dialling ahead was not tried.
A killed leader cost 0.5 s.

## A rolling upgrade

The goal of 100 ms is **missed**. In four runs at 50,000 a second, the worst second of the store's restarts had 113 to 139 ms. In the run whose log was read, the last node led all eight groups by its turn, and paused them for up to 77 ms.

The workers' restarts had 55, 68, 442 and 2,933 ms. In the last, 133,000 requests were sent again. Its cause was not found.
One guess is that a leaving worker gives all its hot keys to the few that are not busy, but a good run showed three to five successors each time, and no bad one was logged.
Dealing them out by load was written, and not kept, since it was not measured. A run at 30,000 also had 3.8 s, six seconds after finalizing, with nothing in its logs. Those bad runs were all before admission's window could widen.

## Five times the peak

Two workers were offered 250,000 a second for 30 s, and committed 47,000. Waits were normal 3.0 s later. All nodes' memory peaked at 3,506 MiB in the first half, and 3,577 in the second.
Here the workers were the limit. A store that is the limit, as on 300 workers, was not tried, so the backlog of write-backs is still unexplained.

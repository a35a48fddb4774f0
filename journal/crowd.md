# A crowd on one machine

**The problem.** Several faults show only among hundreds of workers, and a run on many machines takes an hour to set up. `leaseflow bench --crowd` starts 300 thin workers and
12 store nodes on one machine, at a rate that makes each key as busy as in the target.

**Silence is a freeze.** The benchmark's relays need two descriptors for each link, and ran out of 20,000 at 48 workers. So `lost-zone-frozen` stops a zone's processes instead, which
closes no connection either.

**Not done: delay between a crowd's zones.** `netem` needs root, and the kernel that we develop on lacks it. Relays in several processes would have enough descriptors, but double the
system calls on a machine that the crowd nearly fills. The likely way is a hidden flag, like `--sync-ms`, with which a node delays what it reads from the ports of other zones.

**First figures.** `bench lost-zone-frozen killed-leader --crowd --archive` at `d13d2c0b`, three runs on a 32-core AMD EPYC. The two scenarios took 124 to 161 s together, with their books read,
so each is still over a minute. The host withheld 19, 216 and 122 s of CPU.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Frozen zone: normal after | Never | Never | Never |
| Unanswered, of 144,000 | 110,610 | 116,348 | 105,912 |
| Live workers fenced | 0 | 112 | 0 |
| Killed leader: normal after | 0.7 s | 0.7 s | Never |
| Its worst second's p99 | 791 ms | 750 ms | Unanswered |

A killed leader's p99 was still 237 and 334 ms once it counted as normal, so the crowd was already slow before the fault.


## Why the crowd is slow before any fault

**It is the machine, and no change of ours.** In runs of 8 s, `bb3b0a76` under the earlier script had a p99 of 83 ms, and 1,114 with the archive. Version 26 had 97 with the archive, and collapsed
without it in a run from which the host withheld 213 s of CPU. Under `bench --crowd` it had 395 and 156. Every run took 3,300 to 3,650 µs a settle, which is 20 to 22 of 32 threads, and the waits follow what the host withheld.

**Nearly all of that is the cost of being idle.** At 10 settles a second in all, each of 60 workers still took 30 ms of CPU a second, in 190 wake-ups, against 38 ms at the crowd's full rate. Its profile is flat: a thread that wakes with cold
caches costs about 150 µs, whatever it then does. By the code, a hundred of those are the engine's tick, and 40 are the tick of the session that holds a renewal open.

**Built since, [in a cruder form](dial-storms.md):** a slower tick while nothing waits. A renewal leaves only at a tick, so one of 50 ms would stretch its interval from 200 ms to 250, close to the 300 by which a zone counts as heard. The engine must first give its shell each real deadline.
That would cost the target nothing and gain it nothing, since a busy worker is awake anyway, but it would give this rig perhaps five cores.

## With zones, room and standing connections

One run of each, with [silent zones](silent-zones.md), [admission by room](room.md), [slow nodes](slow-nodes.md) and standing connections together, and the archive on.

| Scenario | p99 of each second, in ms | Unanswered, of 144,000 |
|---|---|---|
| Frozen zone, on a quiet host | 81 to 173 before. Then 2,195 and 852, and 35 to 60 without the zone: normal after 1.6 s. **From its return, nothing was answered.** | 51,471 |
| Killed zone | 196 to 643 before, and it never recovered | 70,681 |
| Killed leader, for 12 s | 145 to 852, and over 500 before the kill | 0 |
| Frozen zone, with no archive, on a host that withheld 147 s | It never recovered. The first tenure expired after 3.2 s, and 16 leaders were replaced as slow. | 107,473 |

No live worker was fenced in the three runs with a lost zone. Six workers at 200,000 a second, for 10 s, were no slower than `bb3b0a76`: a p99 of 12.2 and 12.5 ms against 12.9 and 11.4, for 77 and 79 µs a settle in workers and store against 82 and 80.

The collapse is [a storm of dials](dial-storms.md), which [lateness](lateness.md) feeds.

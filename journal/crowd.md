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

A killed leader's p99 was still 237 and 334 ms once it counted as normal, so the crowd was already slow before the fault. Find out why before trusting these runs. The archive, and flags that
differ from an earlier script's, are suspects. `bb3b0a76` has no `--crowd`, so these figures do not say whether anything has become worse.

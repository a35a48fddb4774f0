# A crowd on one machine

**The problem.** Several faults show only among hundreds of workers, and a run on many machines takes an hour to set up. `leaseflow bench --crowd` starts 300 thin workers and
12 store nodes on one machine, at a rate that makes each key as busy as in the target.

**Silence is a freeze.** The benchmark's relays need two descriptors for each link, and ran out of 20,000 at 48 workers. So `lost-zone-frozen` stops a zone's processes instead, which
closes no connection either.

**Not done: delay between a crowd's zones.** `netem` needs root, and the kernel that we develop on lacks it. Relays in several processes would have enough descriptors, but double the
system calls on a machine that the crowd nearly fills. The likely way is a hidden flag, like `--sync-ms`, with which a node delays what it reads from the ports of other zones.

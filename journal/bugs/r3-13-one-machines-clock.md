# One machine's clock was believed by itself

**Found by** independent checks of the fixes to clocks.

**How it showed.** A machine had a worker and the whole store. If it [booted ahead](r2-new-machine-boots-ahead.md) and no other worker was heard within 10 s, keys expired and timers ran early. If it [booted behind](r2-new-wrong-clock-at-a-boot.md), it showed keys that had expired while it was down.

**Cause.** An absent worker's time lapsed after 10 s, so that timers would not be late for ever. But late is allowed, and early is not.

**Fix.** From version 26 the meta shard remembers which hosts have had workers at the same time (`membership/hosts.rs`). After a new incarnation, or a break in its clock, it tells a worker that the time is unknown until two hosts are heard.

| Question | Chosen | Why not otherwise |
|---|---|---|
| What is a restart? | A new incarnation, a tenure that begins with no other live, a gap of over 1 s, or a step back | A gap alone misses a machine that resumes the time at which it stopped. An incarnation alone misses a clock that is set while the other host is down. |
| Must a failover wait for two hosts? | No. A worker that has counted on from a time which the cluster bore out says so, and is enough. | One dead machine of two would stop all timers until an operator came. |
| Which hosts count? | Those whose workers were heard in turn, for ten minutes of running time | A single worker that comes back at a new address, as a pod does, would look like two hosts. |
| When does the doubt end? | Only when clocks agree with the store's. Until then its nodes do not outvote a worker. | Three nodes on the wrong machine would outvote a worker that came back late. |

Two workers on the wrong machine also outvoted one on another, since the median was over workers. It is now over hosts.

At first a worker forgot its last bounds when it was told that the time was unknown. The simulation then cut a life short: a store that was 8 s slow stalled for 8 s, and a request that had waited out the stall agreed with it. The worker now keeps those bounds for its next reading, and a time from before the break counts only toward the lower bound.

The systemd units are ordered after `time-sync.target`.

**Left.** Hosts are told apart by their workers' addresses, so containers on one machine count as several. A cluster whose workers have all been on one host for ten minutes believes that host, if the store agrees.

**Cost.** Nothing for a commit. After a restart from which only one host of several returns, timers and keys with deadlines wait for an operator. That is so even if the store is on machines of its own.

**Tests.** In `tools/sim/src/clocks`, from `a_machine_that_boots_ahead_waits_however_late_the_others_are` on. The planted bugs have `host` in their names.

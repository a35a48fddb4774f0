# A store node that is up, but slow or out of reach

On separate machines, one store node that workers could not reach stopped everything: its peers still heard it, so it
kept its groups, and `status` called it ready. One that lost a quarter of its packets slowed everyone for as long as that lasted.

## Who decides

Only the workers can see the first fault, and one worker's word must not move a leader. So every process
[probes](../crates/store/src/health/detector/mod.rs) every store node, and a worker's probes carry its suspicions to the nodes that it can reach.

- **Probes, not the waits of real calls.** A node that leads nothing gets no calls, so nothing would say when it may lead again.
  And a call's wait depends on its group's load.
- **Against the median node, not a fixed bound.** A busy worker, a distant one or an overloaded store then suspects nobody.
  This is the peer comparison of IASO (Panda et al., USENIX ATC 2019).
- **A share of late rounds, not a mean.** Under loss most probes are quick, and the rest take 200 ms or more.

## Who acts

We first meant the followers to ask the leader to hand over. But the request, the leader's last commit and its transfer
would each cross the network that has failed, and a lost dial alone costs a second. We did not build that.

Instead the followers [stop taking its entries](../crates/store/src/health/failover/replace.rs), and elect as they do when a leader's
process is gone. Nothing waits for the bad node. It is an unplanned failover, so workers must replay their soft grants.

They first ask each other. Without that, two followers could ignore the leader at different times and never together, or
one could ignore it while the other was dead, and stop a group that was only slow.

A node is cleared after one second of timely answers. At first that took three, and when a second node failed within them,
there was no sound majority to replace it, and waits reached 3 s. It must still stay clear for three more before it leads again.

## Results

`verify` at 1,000 jobs a second, with each fault held for 10 s, on a machine that others were loading heavily.
The later runs also had 2,000 payments a second in bulk, and each fault twice.

| The leader | Longest wait at `eb77ac0` | Now | p99 from 3 s after it began |
|---|---|---|---|
| Is cut off from the workers | 11.8 s, until it was healed | 1.3, 1.4 s | 0.20, 0.19 s |
| Loses a quarter of its packets, each way | 10.9 s | 1.6, 1.5 s | 0.22, 0.11 s |
| Has them delayed by 50 to 100 ms, each way | 5.0 s | 0.8, 1.0 s | 0.12, 0.11 s |

From 3 s on, every job was answered within 1 s. In our first version a worker was fenced under loss. Its calls seem to have stayed with
the old leader, whose silences had earned it patience. Now a client looks for a later leader for as long as it suspects its own.

A false alarm would move leaders just when the store is busiest. In one run of `bench overload`, at 330,000 a second on the shared machine, nobody suspected any node.

With the machine to ourselves, at 50,000 settles a second on 421,000 accounts, once each: a planned restart of a store node gave a worst
second's p99 of 19.7 ms. After a leader was killed, the longest wait was 165 ms, and waits were normal within 0.2 s.

## Limits

- With one replica of three down, a leader that is slow for its last follower stays, since every commit needs it anyway. One that only workers cannot reach [hands over](bugs/new-impaired-leader-stays-while-a-replica-is-down.md).
- A minority of workers that cannot reach a leader move nothing. `status` names the link, and the roster deals with those workers.
- Probes do not touch the disk, so a leader with a slow disk is not replaced.
- The simulation and `verify` turn loss into the delay that TCP would make of it. They have no congestion window.

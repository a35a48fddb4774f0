# A store node that is up, but slow or out of reach

On separate machines, one store node that workers could not reach stopped everything: its peers still heard it, so it
kept its groups, and `status` called it ready. One that lost a quarter of its packets slowed everyone for as long as that lasted.

## Who decides

Only the workers can see the first fault, and one worker's word must not move a leader. So every process
[probes](../crates/store/src/detector.rs) every store node, and a worker's probes carry its suspicions to the nodes that it can reach.

- **Probes, not the waits of real calls.** A node that leads nothing gets no calls, so nothing would say when it may lead again.
  And a call's wait depends on its group's load.
- **Against the median node, not a fixed bound.** A busy worker, a distant one or an overloaded store then suspects nobody.
  This is the peer comparison of IASO (Panda et al., USENIX ATC 2019).
- **A share of late rounds, not a mean.** Under loss most probes are quick, and the rest take 200 ms or more.

## Who acts

We first meant the followers to ask the leader to hand over. But the request, the leader's last commit and its transfer
would each cross the network that has failed, and a lost dial alone costs a second. We did not build that.

Instead the followers [stop taking its entries](../crates/store/src/replica/succession.rs), and elect as they do when a leader's
process is gone. Nothing waits for the bad node. It is an unplanned failover, so workers must replay their soft grants.

They first ask each other. Without that, two followers could ignore the leader at different times and never together, or
one could ignore it while the other was dead, and stop a group that was only slow.

## Limits

- With one replica of three down, an impaired leader stays. If workers cannot reach it, its groups are down.
- A minority of workers that cannot reach a leader move nothing. `status` names the link, and the roster deals with those workers.
- Probes do not touch the disk, so a leader with a slow disk is not replaced.
- The simulation and `verify` turn loss into the delay that TCP would make of it. They have no congestion window.

# Stalls at half the peak and more

[The first look](stalls.md) was on a busy machine. This one began with **one run** of each scenario at `679eb3a4`, on an idle one: 32 hyperthreads, secured, scale 0.1, three store nodes and six workers.
A throwaway patch gave the p99 of each tenth of a second, beside every worker's counters and the nodes' logs. The fixes were then made by reading and in virtual time. They were [timed only together](#after-the-fixes).

| Scenario | A second | Worst second's p99 | Where the time went |
|---|---|---|---|
| `rolling-upgrade`, the store | 50,000 | 93, 610 and 610 ms | Gathering. After the second and third stops, most work stood still for 0.4 to 0.6 s. |
| | 140,000 | 319, 725 and 725 ms | The same, and then a queue that grew for 0.4 s |
| The workers | 50,000 | 25 to 60 ms | |
| | 140,000 | 46 to 260 ms | In the worst, one worker refused 22,000 requests while another left. |
| `restarted-store` | 140,000 | 289 ms, and 82 at the return | Gathering, for 0.25 s after the last handover |
| `killed-leader` | 140,000 | 459 ms, normal after 1.0 s | Gathering |
| `lost-zone`, killed | 180,000 | Normal after 15 s, 1,453 unanswered | A stall of under 1 s, and then too few workers |
| Silent | 180,000 | Normal after 20 s, 154,038 unanswered | A stall of about 1.3 s, and the same. The generator fell behind too. |
| `overload`, 12 workers | 500,000 for 15 s | 262,000 committed, normal after 2 s | |

## A handover

The leader's own pause was 16 to 119 ms, so most of each stall came after it. There were five suspects, and each but the last was shown in [the simulation](../crates/store/src/simulation/leader_changes.rs). Their shares are not known.

| Suspect | Now |
|---|---|
| A node that started on its marker was ready at its first heartbeat. The next was then stopped, and every commit needed a replica that was still catching up. That fits the first stop being the cheapest. | It is ready once it has applied what it missed. |
| The heir had no rows cached, and one heir was given nearly every group. | The leader [dials it ahead](../crates/store/src/raft/replica/handover.rs), which has it warm its cache. Heirs take turns. |
| The old leader said that it led until it was deposed. So each client dialled all three replicas, was dropped, and did so again, on the threads that the election needed. | It says nothing during the election. |
| No tenure is registered at a new leader, so each had to dial that before it was granted a key. | The leader [logs the empty claim](../crates/store/src/raft/replica/claims.rs) itself. |
| A group was handed back to a replica that had its log, but may not have applied it. | That does not count as warm. |

None needs a new message, so all work before an upgrade is finalized. A node that is still on the previous release stops in its old way, though.
A notice that tells clients to dial ahead was ruled out for that reason.

On a machine with a load of 50, one rolling upgrade of each at 3,000 a second had a median pause of 71 ms, against 164 before. The store's worst second had 281 ms, against 537. Calm seconds there had over 100, so that shows little.

## What grows with the cluster

Counted from the code, for a zone of 100 workers and 10 store nodes, with 20 record leaders:

- **Dials.** Each of 200 workers had two sessions look for each leader at both survivors, and surveyed all 20 nodes. That is 1,000 TLS handshakes for each node, on one thread, ahead of its elections' own.
  A worker is told of each new record leader anyway. It now [dials only that](../crates/store/src/client/search.rs), after the election, and surveys only after a second. That leaves 400.
- **Recoveries** were already shared out, one to a worker. But each wrote back 1,024 keys at a time to each group, and now has eight such calls out.
- **The verdict** on dead tenures takes 0.3 to 0.5 s of the membership service's clock, however many there are. It was left alone.

A zone was lost six times on the busy machine, with 24 workers and 1,000 a second. Five runs left nothing unanswered. In the two calmest, both silent, waits were normal after 0.9 and 1.0 s.
The sixth left 4,375, while its threads waited for a core 18 times as long as they ran. With 45 workers the cluster did not start. One more run hung, most likely on a race for the relay's port, which was then reproduced and is mended.

## Two thirds of the peak leaves nothing spare

A worker finished 55,000 a second at most. So four of six cannot carry 180,000 of uneven traffic, let alone drain a stall's backlog. For waits to be normal 3 s after a stall of 1.2 s, what survives must be able to do 1.7 times the load.
That goes for the busiest worker too. No change to failover can meet that goal where workers are the limit.

## A leaving worker

It gave its hot keys only to workers that were not busy, and under load those are few. It now deals them out by load. In a script, four keys go to two workers, where they all went to one.

## The backlog of write-backs

A commit does not wait for its write-back, and admission saw only commits. So where a record group was the limit, workers ran ahead of it until each had 32 MiB to write back. That is 9.4 GiB for 300 of them.
Recoveries and logged claims queue behind it, and it outlasts the overload by as long as it takes to apply.

A group that has left a call unanswered for 250 ms may now be [owed](../crates/engine/src/commit/write_back.rs) only what it took in the last second, and a floor that the workers share.
In a script whose store takes a fifth of what is offered, the backlog lasted 7.75 s, and now lasts 3, nearly all of it the floor. The store is never idle. It was not tried on many machines.
A bound on a call's age alone was ruled out on paper: it acts a second late, and would stop all work whenever one group fails over.

## After the fixes

[Three runs of each](runs-secured.md) at `240a58f2`, of which only one had a quiet host. Their rates differ from those above, and the old program was not run beside them.
At 100,000 a second, the store's part of a rolling upgrade had a worst second of 37 to 124 ms, where it had 610 at 50,000. Both ends of that upgrade were the new program. The workers' part had 71 to 537.
Five times 250,000 left a goodput of 170,000 and 178,000, and 134,000 on a starved host.

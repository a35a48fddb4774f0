# A silent zone, and its return

**The problem.** On 300 workers, a frozen zone [never recovered](crowd.md). New record leaders grant nothing until the dead tenures are recovered. Those were expired after 500 ms of quiet *plus the
common allowance*, and the failover itself made the survivors late, so the allowance reached about 3 s. When the report came before the allowance, the same race fenced live workers: an election of the
meta group uses up to 450 ms of their 500.

## The rules

Both are in [the failure detector](../crates/machines/src/membership/failure_detector.rs), from cluster version 26.

1. **A silent zone ends in one step, with no allowance.** A record leader that awaits tenures reports each zone of which it hears no store node. The zone's quiet tenures expire if it has four or more,
   three quarters have been quiet for 500 ms, and most tenures of each other zone have been in touch for 200 ms.
2. **Only the last few awaited tenures have a short lease**: three, or a sixteenth of all. In a crowd, no resend may have come for up to 300 ms either.

| Option | Why not |
|---|---|
| Judge a zone by its renewals alone, as the prototype did | With one link between two zones cut, the meta leader hears nothing of one zone until it has handed over to the third, which takes over a second. That zone would be fenced after 500 ms, though it can serve after the handover. The store nodes are a second witness: the third zone's hear both. |
| Ask only that the other zones have just renewed | After the meta group's election every tenure has been quiet for 250 to 450 ms. A zone that found the new leader a moment after the others would be fenced. |
| Bound the number of awaited tenures, and no more | The last sixteenth of a wave of resends are a few too. So the pause of `ResendWave` stays, as one line of the rule. It no longer delays the zone's report. |
| Delete the common allowance | It is what keeps live workers when the hosts are short of CPU. It only must not apply to a silent zone. |
| Send the zone with each renewal | Renewals are most of the meta group's log. A tenure from before the upgrade repeats its `Begin` once instead. |

**What it costs.** More than a few silent workers that are not a whole zone, such as a large machine's, now keep their whole lease while a new record leader awaits them. They had 500 ms and the allowance.
Until an upgrade is finalized, version 25's rule holds without the leader's pause, so a crowd that loses a silent store node then may have live workers fenced.

[The scripts](../crates/store/src/simulation/lost_zones.rs) run 51 workers and a real store in simulated time. They cut each zone off, cut links between two zones one way and both, and lose a store node beside a distant zone.
Every survivor's view has the whole zone expired within 1.25 s, which includes the election and a renewal's interval.

## By itself it does not save 300 workers

`bench SCENARIO --crowd --archive --answers-only`, one run each on an idle 32-core machine, with these two rules and no other change: a failover still dials, and admission still has its window.

| | Frozen zone | Killed zone | `busy-host` |
|---|---|---|---|
| Normal after | Never | Never, though p99 was 365 ms in the last second | Never |
| Unanswered, of 144,000 | 68,794, against 106,000 to 116,000 before | 38,274 | Most |
| Live workers fenced | 0 | 0 | Not counted |
| The ends of grace periods that were logged | 3.4 to 4.0 s | 5.6 to 6.8 s | |
| The surviving workers' cores, before and after | 8 and 13 to 17 | 8 and 20 to 22 | |
| Lease requests a second, before and after | 1,500 and up to 17,500 | 1,200 and up to 24,400 | 1,000 and up to 27,600 |
| CPU that the host withheld | 33 s | 12 s | 7 s |

So the machine is full from the first second, with the backlog's fight over keys. We guess that most of those requests open a new connection, since few pairs of 300 workers have one.
No log says when a tenure is expired, so we do not know whether the rule fired late, because the survivors were not in touch, or the recoveries were slow.

## A cut between two zones can still fence one

We expected the script of cuts to catch a leader that reports every zone. It did not, since a handover drains its grants, and so its successor awaits nobody. That bug has its own script now.
Adding delay between the zones, to make the successor wait, showed something else:

| Round trip between zones | The meta group is led from the third zone after | Fenced, of one zone's 17 |
|---|---|---|
| Under 5 ms | Less than a lease | 0 |
| 30 ms | 1.9 to 2.1 s | 14 to 17 |
| 60 ms | 2.5 s | 17 |

Their reason is `Expired`: it is the ordinary lease of 2 s that runs out, and neither rule above. It happens when the meta leader cannot hear that zone. The mend is a quicker
[handover](../crates/store/src/health/failover/partial_cuts.rs). A longer lease for a quiet zone that nobody reports would slow every loss of a zone on PostgreSQL, where nobody reports any.

## The return

**A thawed worker said that it was ready at once**, on a tenure that had long been recovered, so its clients came back before it had even dialled the store. Now a worker that finds
it was paused for a lease is not ready until a renewal that it sent afterwards is answered, or a lease has passed. An answer that waited in its socket does not count.

In the frozen run above, which lacked that rule, thawed workers learned that they were fenced after 1.4 to 2.9 s, and began new tenures after 3 to 10 s. Killed workers all had tenures 3 s after their start.
Both returned to a cluster that had already collapsed, so **the return's own cost is still unmeasured**, as is the gain of that rule. Pacing new tenures was not built, for want of a run that shows its need.
[Later runs](dial-storms.md) measured the return.

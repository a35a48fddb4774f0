# A slow store node gives up its roles

**The problem.** Every settle needs several record groups, so one slow leader is in everybody's p99. A node counted as slow from 40 ms late, and in a crowd
[only from 400 or 500](bugs/r2-45-overload-unseats-leaders.md), since one replacement caused the next. With one node of 12 frozen for 30 ms in every 60, p99 doubled for good.

## The rule

[`outliers.rs`](../crates/store/src/health/detector/outliers.rs) has it. A probe is late at three times the median round trip and 8 ms more, and only the slowest tenth of the nodes count as slow.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What stops a cascade | A node keeps its place among the slow for 10 s for each millisecond of the call interval | A bound on the number alone: a node that leads nothing is cleared in a second, and its successor takes the place. The simulation shows that. |
| A lost zone is over a tenth | A node that stalls for 500 ms needs no place. In a crowd it must do so in five rounds, as before. | One stall: it may be a backlog |
| Machines that are all starved | A probe must also be slower than the median node's worst of its last 20. If all nodes are alike, about one probe in 30 is, whatever the distribution. | The median alone: in the simulation, with a tenth of all packets delayed, it raises false alarms |
| A far zone | The least round trip ever seen is distance. Beyond 40 ms, another node must be as far. | The least of the last three: a steady delay would pass for distance. Zones' names: they are optional, and a zone may have one node. |
| Under ten nodes | The margin of 40 ms or 20 medians stays. With no crowd, nothing has changed. | 8 ms: to leave one of three out costs a third of the store |
| A crowd | 8 ms too, since probes have a thread of their own | 40 ms for each millisecond of the call interval: see below |

A gateway now holds a batch's replies for 1 ms, where it was 10, and a worker takes a gateway in its own zone. Each has a script, and neither was timed by itself.
Tenures are dealt to gateways by a hash, since a zone's tenures have only some residues. If all workers are in one zone of three, a third of the gateways carry them all.

## Figures

All are from an otherwise idle 32-core machine, with `--answers-only`. Its host withheld much CPU, so the calm p99 varies more than the fault changes it.
`bench slow-store --crowd --workers 24 --rate 24000 --seconds 14 --warm-up 4`:

| Program | CPU withheld, s | Nodes replaced | p99 ms: calm | First 5 s | After |
|---|---|---|---|---|---|
| Before | 85 | None | 37 | 60 | 59 |
| Before | 89 | None | 61 | 56 | 43 |
| Before | 927 | None | It collapsed | | |
| With the rule | 59 | One | 23 | 56 | 45 |
| With the rule | 123 | One | 174 | 73 | 63 |
| With the rule | 150 | One | 67 | 156 | 221 |
| With the rule | 238 | One | 52 | 241 | 77 |

Each time the same node was replaced and no other, though the host took up to nine cores. In the calmest run the seconds' p99 were 20, 27, then 65, 73 and 56, and then 29, 26 and 29, before they rose again.
These runs do not show the goal, a p99 within a quarter of calm after 5 s. [Later ones](#on-300-workers) do.

## A crowd's margin was wide at first

**The margin of 8 ms failed on 300 workers.** One pair of runs at `--rate 3000`:

| Program | Replaced | p99 ms: calm | With the frozen node |
|---|---|---|---|
| Before | None | 30 | 141, for good |
| 8 ms in a crowd too | One node again and again, and then another | 69 | 180 for 10 s, then 1,700 for a second, and then falling to 97 |

In two runs at 6,000, from which the host withheld over 1,000 s, the crowd collapsed, and nodes 0 to 2 were replaced most. We did not keep the logs' times. Our guess is that probes are answered on the thread that also runs
the meta group, which is busy while 300 workers join. That node then holds the only place for 30 s, and the frozen one waits for it.

So for a time a crowd's margin was 40 ms for each millisecond of its call interval, which is 120 ms among 300 workers.

**The floor for jitter is twice the median link's worst round trip.** At once that, one probe in 20 was late by chance, and probation then kept a link lagging. An unrelated change of timing made two nodes
suspect the same one in the script of a starved store, which is enough to replace a leader.

## On 300 workers

`bench slow-store --crowd --rate 3000 --archive --answers-only`, with the books not read. The first three are from slower machines than the last two.

| Margin | Probes are answered on | CPU withheld, s | p99 ms: calm | First 5 s | After |
|---|---|---|---|---|---|
| 120 ms | The meta group's thread | 34 | 50 | 245 | 352 |
| 8 ms | The same | 32 | 53 | 1,065 | 836 |
| 8 ms, with jitter judged by the fourth worst probe | The same | 7 | 50 | 315 | 52 |
| **8 ms** | **A thread of their own** | 3 | 28 | 202 | **35** |
| The same | The same | 1 | 34 | 97 | **37** |

The guess above was right. While the workers joined, a node with the meta group was replaced. It then kept the only place for 20 or 30 s, and the frozen node was replaced just when that ran out.
With probes on their own thread, only the frozen node was replaced. But nearly every worker still suspected node 0 at some time, which we have not explained.

With 24 workers at 24,000 a second and the wide margin, p99 was 38 ms before the fault and 40 from 5 s on, in one run.

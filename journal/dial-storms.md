# Dials that feed a collapse

**The problem.** With [silent zones](silent-zones.md), [standing connections](standing-connections.md) and [room](room.md), 300 workers got over a frozen zone's loss, but answered nothing after its return.
They never got over a killed zone.

All runs are `bench SCENARIO --crowd --archive --answers-only` on an idle 32-core machine, nearly all with `--seconds 18`. Beside them we sampled each second's CPU, run queues, `connect` calls and logs, and ran `perf`.
The host withheld from none to 12 cores, **and that decides a run more than any change here does.** The books were not read.

## What we found

A calm crowd opens about 800 connections a second, since its workers are still meeting. In a collapse it opened 10,000 to 42,000.

| Source | How we knew | Rule |
|---|---|---|
| Callers time out at a frozen node, and stay in its backlog. It wakes, and does half a handshake for each. | Up to 12,000 dials a second during the freeze. Afterwards the store nodes' accepting threads took 3.3 cores, in elliptic curves, and the busiest was at 80 to 90% for 3 s. | A secured port drops a caller that has hung up, before any handshake |
| Each ignored ping tries another relay, which opens up to four connections | About 10,000 relayed messages a second | After four tries, a worker tries a new relay once in 2 ms for each worker |
| Every worker redials every killed worker | Up to 42,000 dials a second, and about 17,000 with this rule and the last | After a refusal a link pauses for 4 ms for each worker |
| Probes, claims and searches each redial a killed store node | 7,800, 3,900 and up to 6,400 a second | In a crowd only probes do, at random within a second. That left 1,300. |
| Each connection reserves 64 KiB to read into | Clearing pages took 1 to 1.4 cores. We did not show that these buffers were the cause. | A reader begins with 2 KiB |
| Idle workers wake for ticks | Workers' network threads were scheduled 135,000 times a second, and 96,000 after | In a crowd the engine's tick is up to 50 ms, except for a renewal, and a session's is 100 |

**No rule was timed alone.** Only the counts above belong to single rules.

## Figures

| Workers | Zone | Program | Cores withheld | Unanswered | Normal after | Worst p99 from the return on |
|---|---|---|---|---|---|---|
| 300 | Frozen | Before | 0 to 3 | 32,841 | 2.3 s | Unanswered |
| 300 | Frozen | After | 0 to 2 | 0 | 2.3 s | 2,032 ms |
| 300 | Killed | After | 0 | 0 | 1.5 s | 688 ms |
| 200 | Frozen | Before | 0 to 1 | 0 | 1.3 s | 1,073 ms |
| 200 | Frozen | After | 0 | 0 | 1.3 s | 420 ms |
| 200 | Killed | Before | 0 to 1 | 0 | 1.6 s | 237 ms |
| 200 | Killed | Before | Up to 12 | 7,147 | 3.3 s | Unanswered |
| 200 | Killed | After | 0 to 1 | 0 | 0.9 s | 156 ms |
| 200 | Killed | After | Up to 4 | 0 | 1.2 s | 201 ms |

The 200 workers had `--rate 4000`. No live worker was fenced in any run. Six workers at 200,000 a second took 34.2 and 41.3 µs a commit in workers and store before, and 34.3 and 41.7 after, with p99 11.3 and 11.7 ms. That is one run each.

**The worse runs.** Drafts with most of these rules ran a lost zone on 300 workers eleven more times. Three answered everything, all of a frozen zone. One killed zone left 1,257 unanswered.
The other seven collapsed, with 26,000 to 104,000 unanswered, and in those the host mostly withheld 2 to 6 cores. So did one killed leader. **A starved crowd is not mended.**

## What did not help, or was not kept

Each was tried once or twice, so only a large gain would have shown.

| Tried | Result |
|---|---|
| New tenures spread over 4 s, with the usual slices for workers' threads | The return's worst second was 2.4 s against 1.6, though it was over sooner. Thawed workers dial the store before they have a tenure, so pacing tenures does not pace that. |
| The usual slices, in that same run | The calm p50 was 22 ms either way |
| Every worker dials every other beforehand | It collapsed before the fault, and stayed so with under 2,000 dials a second. So handshakes are not all that sustains a collapse. |
| A crowd's probes stay at a quarter of their rate while a node is late | No gain was seen |
| Probes answered on the thread for claims | See below. Both runs collapsed. |
| Not verifying a certificate's chain again after the handshake | It is one of each side's three verifications. The three quiet runs of the first draft had it. It needs a review of its own, so it is not in. |
| Touching the machine's memory first | It collapsed as before |
| `MIMALLOC_PURGE_DELAY=-1` | A killed leader answered everything, but the host was quiet in that run alone. Try again. |

## What is left

[The next entry](lateness.md) takes most of these up.

- **A thawed worker opens about 55 connections to the store within two seconds.** Its standing connections are gone, so its sessions dial for themselves, 20 to 35 times. They could wait for the standing connection.
- **The nodes that are replaced as slow are nearly always 0 to 2**, which we take to hold the meta group. They answer probes on its thread. In one return that had 11 such attempts, p99 stayed over a second for 8 s.
  With probes on the thread for claims, nodes 4, 8 and 9 were named instead, and node 2 twice. Probes need a thread of their own.
- **Recoveries are the loss's longest step.** The zone is expired after 0.7 to 1.3 s. It is retired after 1.5 to 2 s on a quiet host, and 5 to 8 s on a starved one. In one run none ended for 4.5 s, and we do not know why.
- **Workers still dial each other 3,000 to 8,000 times a second in a collapse.** We guess that a client's retry enters at a random worker, which has not met the keys' holders. One connection for both directions would halve that.
- About 7 of the 32 cores count as idle even while 100 to 250 threads wait to run. No process is pinned. We do not know why.
- The relays' pause, the dials of a node that is down and the callers that hung up each have a test and a planted bug. The reader's buffer has a test. **The pause after a refusal and the two ticks have neither.**
- The slower tick delays an idle worker's other timers by up to 50 ms, and the relays' pause delays detours. Neither was tried under cuts between zones on real processes.

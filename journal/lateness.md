# A crowd that is late

**The problem.** With [its dials paced](dial-storms.md), a crowd still collapsed on a host that was short of CPU, and a zone's return cost it seconds.

All runs are `bench SCENARIO --crowd --archive --answers-only` on an otherwise idle 32-core machine, in an incremental build. The books were not read. Beside them we sampled `/proc`, `perf` and the logs,
and one build counted each kind of dial and message. **Each figure is one run**, and what the host withheld decides a run more than any change here does.

## What sustains a collapse

| Seen in `busy-host` | Before | While half the cores were taken | After |
|---|---|---|---|
| 300 workers, before these changes: dials a second | 1,200 | 4,300 to 6,100 | Up to 6,700 |
| Cores in cryptography | 1.7, in another run | 3.8, of about 12 that the cluster got | 5.6 |
| 200 workers, with them: dials between workers | 400 | Rising to 2,500 | 4,400, and 400 after 3 s |
| Lease requests, their replies included | 1,800 | Rising to 12,000 | Up to 40,000 |
| Pings and pongs | None | Rising to 7,600 | Up to 11,000 |

So there are two loops. **With the store**, a node that is a second late is hung up on, and dialled again. Its one accepting thread also lets streams in, so those are late too, and their standing connections are given up.
In that run no grace period ended for 12 s. **Between workers**, a late request is sent again to a random worker, which has met neither the holder of its keys nor their next one. Only the first loop is addressed here.

A calm crowd of 300 already takes 22 to 24 of the 32 cores, and 6 to 8 more count as idle whatever waits to run, evenly over all cores. So with 16 taken, even 200 workers have about half of what they need.

## The rules

| Rule | Why |
|---|---|
| In a crowd, a node that answers its probes is not hung up on for 3 s | It is meant to break the first loop. A lost node answers none, and is given up as soon as before. One stuck connection now costs 3 s, where it cost 1. |
| Probes are answered on a thread of their own | They shared the meta group's, whose nodes were the ones replaced as slow |
| A node counts its clients by their connections, and a client that hears no node keeps the last call interval | Clients counted only for a second after a probe, and a failed probe zeroed the interval. So lateness turned off the beat, the gateways and the streams, just when they were needed. |
| Sessions share one dial of the standing connection, and testimony goes on a stream | A thawed worker opened about 55 connections. It now opens three to each node: in the counted run, no second had 400 dials by sessions. |
| A crowd's client that was paused for 4 s waits up to a second for each millisecond of the interval, before it dials | A thawed zone's 3,600 handshakes came at once. This does nothing for a zone that was cut off. |
| A certificate's signature that has been verified is remembered | Four of a handshake's six verifications are of chains. A first meeting now makes four in all, and any later one two. |
| An idle engine wakes for its real deadlines: renewals, pings, keys' timers and recoveries | See below |

**Resuming TLS sessions** was not built. Most handshakes are first meetings, and a resumed session shows no certificate to judge. Remembering signatures skips only arithmetic, so revocation and expiry work as before.

## Figures

| Program | Workers | Fault | Cores withheld | Unanswered | Normal after | Worst p99 from the return on |
|---|---|---|---|---|---|---|
| Before | 300 | Frozen zone | 3 to 6 | 82,825 | Never, and it was slow before | |
| Before | 300 | Killed zone | 0 to 2 | 0 | 5 s | 2,212 ms |
| Before | 300 | Killed leader | 0 to 5 | 0 | 0.9 s, with a worst second of 1,040 ms | |
| Before | 300 | Half the cores taken | 1 to 6 | 106,154 | Never, and it was slow before | |
| All but the wait after a pause | 300 | Frozen zone | 0 to 2 | 0 | 1.6 s | 2,572 ms |
| The same | 300 | Killed leader | 0 | 0 | 0.6 s, with a worst second of 352 ms | |
| The same | 30 | Frozen zone | 0 | 0 | 1.1 s | 27 ms |
| The same | 200 | Half the cores taken | 0 to 1 | 5,333 | 5 s after they stop | |
| Nor the 3 s, nor remembered signatures | 200 | Half the cores taken | 0 | 5,278 | 5 s after they stop | |

The first four had a busier host, so they show no gain of ours. These ran later, one after another, on 300 workers:

| Program | Fault | Cores withheld | Unanswered | Normal after | Worst p99 from the return on |
|---|---|---|---|---|---|
| All rules | Frozen zone | 2 to 6 | 0 | 2.6 s | 4,424 ms |
| Before | Frozen zone | 0 | 0 | 1.5 s | 1,270 ms, and the meta group's leader was replaced |
| All but the wait after a pause | Frozen zone | 0 | 0 | 1.3 s | 1,188 ms |
| All rules | Killed zone | 0 | 0 | 2.6 s | 510 ms |
| All rules | Half the cores taken | 0 | 75,186 | Not in the 7 s that were left | |
| All but the 3 s | Half the cores taken | 0 | 63,349 | The same | |
| All rules | Frozen zone | 0 | 0 | 1.4 s | 766 ms |

No live worker was fenced by a lost zone. **A starved crowd is not mended, and the 3 s shows no gain in waits.** It held the dials of a starved crowd to 3,000 a second against 4,600, and that is all.
Delete it unless a run on many machines shows more. The wait after a pause may gain a third of the return's worst second, which is within what single runs vary by.

## On a host that withholds cores

`0cdfd495` in the release profile, on 300 workers, with `--seconds 18`. Each run offered about 108,000 rides. What was withheld is the mean over the whole command.

| Fault | Cores withheld | Unanswered | Normal after | Worst p99 from the return on |
|---|---|---|---|---|
| Frozen zone | 2.3 | 53,031 | Never, and it was slow before | Infinite |
| Frozen zone | 7.5 | 95,972 | Never, and it had collapsed before | Infinite |
| Frozen zone | 4.6 | 91,002 | The same | Infinite |
| Killed zone | 2.3 | 38,494 | Never, and it was slow before | Infinite |
| Killed zone | 4.0 | 22,352 | 3.3 s, to within 237 ms | Infinite |
| Killed zone | 3.8 | 69,700 | Never, and it had collapsed before | Infinite |

No answer was wrong, and no live worker was fenced. **The quiet host's figures were not reproduced.** An earlier build answered everything in one run with 2 to 6 cores withheld.
No other build ran beside these, so we then ran it alternately with `93b06cda`, three times each, on a quieter host. It is no worse. The figure is the worst ten seconds' p99 from 3 s after the loss, which includes the return.

| Fault | Build | Cores withheld | Unanswered | p99 ms |
|---|---|---|---|---|
| Killed zone | `93b06cda` | 0.9, 0.4, 0.1 | 0, 0, 0 | 586, 401, 373 |
| | `0cdfd495` | 0.3, 0.1, 0.1 | 0, 0, 0 | 385, 249, 270 |
| Frozen zone | `93b06cda` | 0.6, 0.1, 0.1 | 9,310, 0, 0 | Infinite, 713, 1,294 |
| | `0cdfd495` | 0.1, 0.0, 0.1 | 0, 0, 0 | 991, 885, 1,098 |

No live worker was fenced. The host took more from the earlier build, so this shows no gain either.

## A review of the pacing

- **The engine's tick of 50 ms did delay detours.** One ping leaves at each tick, so an idle worker with many cut links pinged a fifth as often, and early renewals were late too. Now only upkeep waits for that tick.
- **The session's tick of 100 ms** delays no call. It can delay the search for a later leader from 250 ms to 350, which is still before an election ends. The scripts of lost zones run with it, and it has no test of its own.
- **The pause after a refusal** is for one link, so a detour does not wait for it. It has a test now.
- **The pause between new relays** can delay a detour. With one link between three zones cut, half of all relays are of use. So among 300 workers one in 16 needs a fifth try, and waits 600 ms for each further one. That is computed.

## A lost zone's steps

Seconds after the freeze. The sampler's clock may be 0.2 s early.

| Workers | Grace begins | Expiry is heard | Recoveries end | Workers that stepped in |
|---|---|---|---|---|
| 30, at 30,000 a second | 0.6 | 0.9 to 1.1 | 1.0 to 1.2 | None |
| 300 | 0.6 | 1.1 to 1.3 | 1.2 to 1.9 | 60, for 100 tenures |

So a recovery takes under 0.1 s on a machine with room, and expiry is the longest step. Among 300 the machine is full just then, partly with 31,000 repeated claims a second. We did not see recoveries stop again, as they once did for 4.5 s.

## Not kept

| Tried | Result |
|---|---|
| A ping each second, with a claim's pause growing to 250 ms | The return's worst second was 1,098 ms against 2,572, with a tenth of the resends and half the repeated claims. But the host withheld nothing in that run and up to 1.8 cores in the other, and every detour would take seconds. |

**A wrong first draft** left the standing connection to the probes while a node was down. Testimony goes on that connection before the first probe is answered, so a node that had been down would never have been used again.

## What is left

[A later entry](late-links.md) takes up the first of these, and deletes the 3 s.

- **The loop between workers.** One connection for both directions would halve its handshakes. A first ping also waits for a handshake, which passes for a broken link: 82 took detours in one return.
- A cut between two zones that are far apart [still fences one](silent-zones.md#a-cut-between-two-zones-can-still-fence-one). Overlapping the handover's checks would save about 0.5 s by our count, which is too little at 80 ms.
- The crowd's margin for a slow node is still 40 ms for each millisecond of the interval. Try 8 ms again, now that probes have a thread.

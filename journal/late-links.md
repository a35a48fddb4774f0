# A link that is late is kept

**The problem.** On 300 workers on many machines, [a fault broke what was still alive](where-the-time-goes.md#what-stands-in-the-way). A later run needed no fault. One worker machine had 63% of its CPU stolen, and lost packets.
In a minute, live workers logged 6,663 connections that timed out, 8,227 dials that did, and 3,485 detours. That machine's ten workers were fenced 28 times, half of them as unreachable. Store leaders moved about 90 times.

## The loops, and what cuts each

| Lateness | Made this work | Now |
|---|---|---|
| A peer's echo took 2 s | A hang-up, lost messages and a handshake | [The kernel](../crates/worker/src/peers/link.rs) ends a connection, after 5 s with nothing acknowledged. An echo may take 10 s. |
| A peer's greeting took 2 s | A second handshake, in small packets | Only after a timeout |
| A retry entered at a worker that had not met the holder | A handshake each way, one after the other | Both directions share one connection |
| A worker was fenced | Every peer dialled its new tenure, which made it late again | [A tenure takes any connection](../crates/worker/src/peers/table.rs) on which it is heard |
| A pair had nothing to say for 45 to 90 s | A handshake when a fault moved the keys | An idle connection stays |
| A pong took over 100 ms | Ten pings a second from every worker, relays, a claim and a repeated request, and after 0.6 s an accusation | A late pong earns its sender [patience](../crates/engine/src/health/reach.rs): twice its round trip, up to 500 ms, for 10 s |
| A store node was silent for 1 s, or a probe for 2 | Its connections were dropped, renewals' included. A dial takes three round trips and had 1 s, so a slow path became no path. | The old connection [races](../crates/store/src/net/timeouts.rs) the new dial, and is kept if it speaks first. Patience is at least four round trips. |
| Store nodes differed on which of them were slow | A leader handed over to a voter that suspected one fewer, and each handover is a grace period | Only a node that is silent or stalls [counts as missed](../crates/store/src/health/detector/outliers.rs) |

The race replaces the rule that excused a node for 3 s while it answered probes. That did nothing for a slow path, which makes probes late too.

## Options

| Way | Verdict |
|---|---|
| Close a connection only on the kernel's word | Chosen for peers, with a probe for proxies, behind which the kernel sees nothing. Not for the store: a stuck connection would hold up commits for 5 s, and the simulation has no kernel. |
| Race a new dial between workers too | Not built. It would send tens of thousands of dials to the machine that is slowest, and a detour already serves meanwhile. |
| Never give a connection up | TCP backs off, so a cut of 40 s could last 11 s more. With 5 s it lasts 2 s more at most. |
| Keep links by address, and not by tenure | Not built. A name may move to another machine, and an idle connection to the old one would then swallow a new tenure's messages. |
| The newest connection replaces the old | Not built. Two workers that dial at once would swap connections, and a forward that is overtaken is lost. |
| Race the probes between store nodes too | Tried. A store whose nodes are 2.8 s apart then commits, where two scripts expect it to say that it cannot. Nothing asks for that, so nodes are as before. |
| Probe a node that is down less often | Not built. Workers dial a dead zone 18 times a second each, which is under 1% of their packets. One that learns late of a node's return could miss its election, and be fenced. |

## Figures

**None of this has run on many machines.** The rules for the store and for pings were not timed alone. Each has a script that fails without it.

**Lossy links between workers.** `bench steady --crowd --workers 12 --stores 3 --rate 400 --seconds 30`, in a network namespace whose firewall dropped a quarter of the packets to and from workers' peer ports for 15 s.
The two programs ran side by side, on a machine that others loaded heavily. The books balanced.

| Program | Connections lost | Detours | Fenced | Unanswered | p99 ms |
|---|---|---|---|---|---|
| Before | 102, 135 | 349, 534 | 3, 4 | 4, 2 | 4,522, 3,408 |
| After | 6, 2 | 105, 151 | 0, 0 | 0, 0 | 1,327, 680 |

In an earlier pair the machine was so full that both programs left 84% unanswered. With every such packet dropped for 8 s, each fenced six workers, and they left 135 and 79 unanswered.

**300 workers on one machine**, with `bench SCENARIO --crowd --archive --answers-only`. These have only the first five rules, for connections between workers. Each is one run, on a host that withheld about a core or less.

| Scenario | Program | Unanswered | Normal after | Worst p99 from the return on |
|---|---|---|---|---|
| `lost-zone-frozen` | Before | 0 | 1.6 s | 1,794 ms |
| | After | 0 | 1.4 s | 733 ms |
| `lost-zone-killed` | Before | 0 | 1.7 s | 410 ms |
| | After | 0 | 2.4 s | 684 ms, and a store node was replaced as slow |
| `busy-host` | Before | 114,591 | Never | |
| | After | 83,530 | Never | |

So one pair got better and one worse, and **a starved crowd is not mended**. In `busy-host` up to 3,000 connections were opened a second, against 4,700, and clients resent 215,000 requests, against 544,000.

**With all the rules** the same runs met a host that withheld up to 21 cores, and unevenly, so they compare nothing. All collapsed. Ours left 55,306 unanswered after a killed zone with 1 to 10 cores withheld,
and 127,165 in `busy-host` with up to 14, and its frozen zone did not end in 100 s. The earlier program left nearly all unanswered, with 6 to 21.

**Six workers** at 150,000 a second, secured, for 10 s, once each: a commit took 42.8 µs in workers and 50.2 in the store, against 40.6 and 48.7, and p99 was 10.9 ms against 10.2. That build had other changes too, and one pair cannot tell this from noise.

## What it costs

- A peer that was late in the last 10 s, and is then cut off, gets its detour after 1 s and not 0.2. It is accused after 3 s and not 0.6, and its probers may take as long again. In `verify`, a second cut of one worker cost 3.7 s where the first cost 1.
- In a crowd, calls to a node that answers only its probes fail after 1 s again, and not 3.
- In a large store, a link between two zones that is only slow no longer moves leaders to the third.
- A worker keeps a descriptor for each peer that it has ever met, while that one's tenure lasts.

## What is left

- Store nodes dial a dead zone 200 to 400 times a second each.
- [A cut between two distant zones](silent-zones.md#a-cut-between-two-zones-can-still-fence-one) can still fence one.

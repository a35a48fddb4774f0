# Three zones: measuring them, and committing near

The main job runs in three zones, 1 ms apart, with syncs of 0.5 to 1 ms. The benchmark could show neither. Unless said, figures here are single runs on a 32-core machine that was busy with builds, so CPU and counts mean something, and waits do not.

## The delay

| Way | Verdict |
|---|---|
| netem | Our kernels lack it, and it needs root. |
| A TUN device, as the check of promises has | It needs root, and copies every packet, acknowledgements too. Not tried. |
| A delay inside each node | Its CPU would be the product's, and no earlier release has it. Not tried. |
| **Relays in the benchmark's own threads** | Chosen |

Each message needs two wakings, which would add to the delay. So its time counts from the kernel's stamp of its arrival, and the timer is set early by as much as it is usually late. One way took 0.499 ms at the median in both of two runs, and 1.5 and 2.4 ms at p99 on the busy machine. At 20,000 settles a second the three threads took one core between them, three quarters of it in the kernel. That goes by messages and not by settles.

A worker gives one address to all the others, so its relay finds the caller's zone in `/proc`. And a relay stops listening while its node refuses connections, or a killed node would pass for a silent one. A cut differs from a real one in that a new connection is accepted, and then hears nothing.

Syncs are stretched by a sleep in the log's thread, after the real sync, under the hidden `store --sync-ms`.

## A journal leader in each zone

A tenure's number decides its journal group. So a worker names the remainders that it would like, and the membership service skips up to 8 numbers to give it one. A skipped number already counts as retired, and nothing else changes. An emulation before this was built took p50 from 6.9 to 6.0 ms, and p99 from 9.9 to 8.9, but left out the cost of three groups' entries.

- The number of journal groups is part of a node's identity, so `--zone` cannot change its default: a replaced disk would no longer match its cluster. The operator asks for three, or adds them.
- By their indexes alone, nine founders in zones a, b, c, a, ... would lead all three groups in a. So leaders are dealt by zone.
- A worker that was stalled must be free to leave its group. But one that comes back from a cut should be near again. So it states no wish only if its last tenure began within 20 s.

## Handoffs

A handoff costs a whole commit more, so handoffs are the p99 if they are over 1% of settles. With six workers, learned routes, 2.5 million accounts and 25,000 a second, 1.1 to 1.6% of workflows crossed workers in the first 12 s, and 0.7 to 0.8% after 30 s. By the kind of key handed off:

| Kind | Share | Why |
|---|---|---|
| A wallet that was kept, and idle | 40% at first, and 65% later | Mostly, we think, the sample that retention keeps to learn from: 1 in 64, and at most 32 a second for each role. The bound should make that about 0.25% of settles at 100,000 a second. |
| Keys that were claimed and not yet used | 45% at first, and 15% later | Probably a request's copy, at a worker that has not yet heard where its city's fees are |

A grant that leaves before its handoff is durable was not built. The taker's entry would have to be void if the giver's were lost, and the two are now usually in different groups. An unsafe trial had shown no gain by itself.

## The generator

At 70,000 a second on one sender, secured, it took 7.8 µs a settle, of which 2.0 in the kernel. The largest parts were allocation and the waking of futures: ten small objects for each request, most of which had left the cache when the answer came. Now the client encodes a request as it is made, keeps it in a slab, and puts answers on one queue. Only a request with a copy, or one that is sent again, has a future.

That gained less than we expected: 6.7 and 6.9 µs, with 8.0 before in a run between them. The kernel still has 2.2. There is now a sender for each 100,000 a second, so that more requests share a wake-up.

## At 100,000 a second

Six workers in three zones, secured, with stretched syncs on tmpfs, 6.3 million accounts, for 8 s. Answers were checked, and not the books. The machine's load was about 60, so **this does not show whether 10 ms holds**, nor any gain from near leaders. One run each:

| Journal groups | p50 / p99 ms | µs in workers | In the store | In the generator | In the delay | Crossed workers |
|---|---|---|---|---|---|---|
| 3 | 18.8 / 43 | 39 | 52 | 5.8 | 12.7 | 0.9% |
| 1 | 17.5 / 41 | 43 | 49 | 6.2 | 12.3 | 0.9% |

## On an idle machine

Three alternate runs of 12 s at `6a0e14a2`, secured, at 100,000 a second on six workers, with syncs of 0.5 to 1 ms. The books were not read.

| Journal groups | p50 ms | p99 ms | The store's µs a settle |
|---|---|---|---|
| One | 8.8 to 9.3 | 16.1 to 16.6 | 60 to 62 |
| One in each zone | 7.6 to 8.0 | 13.6 to 15.4 | 70 to 73 |

So a near leader saves 1 ms at the median, which the busy machine hid, and costs 10 µs in smaller entries. The goal of 10 ms is missed.

## A journal group for each zone, by default

The founding shape still cannot follow `--zone`. So the healing controller adds journal groups until there are as many as zones, unless `--journal-groups` was given. It does not wait for nodes to settle. Three new store nodes each led one within 3 s of starting. A worker that began before that stays in its group until it restarts.

Handoffs of idle keys now [wait for one commit](early-releases.md).

## The relay's port

A relay once failed with "Address already in use", as it listened again for a node that had come back. A child that is being spawned has a copy of every socket until its `exec`, so closing a listener need not stop it. It is now shut down, which stops all copies. We did not reproduce the failure itself.

## What is left of 10 ms

By reading the code, with a round trip of 1 ms, a settle waits for about this much:

| Wait | Mean ms |
|---|---|
| Three turns of the worker | 0.5 |
| A claim's turn to leave, and its trip | 1.7 |
| An append's turn to leave | 0.5 |
| An entry's turn at the leader | 0.3 |
| The trip to the followers | 1.2 |
| The sync in progress, and its own, at the slower follower | 1.4 |

That is 5.6, against a median of 7.6 to 8.0. We tried switches for the three kinds of turn, on a machine of its own. But its host was short of CPU: its cores waited for 30% as long as they ran, and the generator took 16 to 18 µs a settle, not 6. Medians were 33 to 105 ms, and moved with the host and not with the switches. So **nothing shows that 10 ms is met**, and no switch was kept.

On that machine `steady` itself fell behind at 150,000 a second, and so did `scattered`, `mixed` and the storms. No answer was wrong. `mixed` did much the worst, with only 24% of workflows local.

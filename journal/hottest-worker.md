# What limits the hottest city on many machines

**The question**, which one machine cannot answer. One city has 14.3% of the rides, on one key: 57,000 a second at 400,000, and 143,000 at a million.
On one machine its holder gets its rides from a few peers, in large batches, over loopback. With tens of workers on other machines, forwards and
handoffs come in small messages. Is the holder's limit then its runs, or the rest of its engine's thread, and at what rate?
That decides whether plain `get` and `put` need escrows.

**The run.** Ten virtual machines of 8 cores: three store nodes, 24 workers on six, and one generator. Secured, with learned routes, 2.1 million accounts,
and a round trip of 3.1 ms under load. Each figure is one run of 12 s after 10 s of warm-up. Answers were checked, and the books were not read.

| Load | `b160eb71` | `90f2bb30`: traces, run on the engine's thread | The same, with a window of 16,384 jobs |
|---|---|---|---|
| `steady` at 150,000 | All, p99 274 ms | 144,000, p99 5,931 ms | All, p99 170 ms |
| 60,000, half on one promo: hot rides a second | 13,600 | 8,600 and 13,900 | **All 30,000**, p99 963 ms |
| The holder's engine thread there | 59% busy, and its executor 34% | 34% | 92% |
| 70,000, all on one promo | | | **51,700**, with the engine's thread at 100% |

**The answer was neither, at first.** The holder refused work with two thirds of its thread idle. Admission let 1,024 jobs gather at once, and one flow
four fifths of those. Rides waited about 75 ms there, so by Little's law that is about 11,000 a second. On one machine gathering takes a millisecond,
and the window never showed. It probably also explains the ceiling of 170,000 to 250,000 that 300 workers had with plain `get` and `put`.

**Past that it is the engine's thread**, at 19 µs a ride, or 31 where riders come by handoff. A traced run is a small part of that. So faster runs do not
reach 57,000 on one key on such machines, let alone 143,000, and plain `get` and `put` need escrows.

One sender thread of the generator could not offer 60,000 a second to 24 workers over TLS, though the benchmark chose one. These runs used `--senders 6`.
The second column's runs followed that overloaded one on the same cluster, which may be why its first row is worse.

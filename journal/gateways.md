# Beats and gateways

## The problem

300 workers [made 430,000 calls a second at any load](hundreds-of-workers.md#where-the-time-goes), nine in ten of them claims. Each worker called each shard whenever it had few calls in flight there,
so calls grew until the network was full. They served 329,000 settles a second at p99 369 ms, and used 191 µs for each.

A thin worker has a request every 0.75 ms, with four keys to claim from a dozen leaders. Even if it waits 3 ms, most of those leaders get a packet with one key in it.

## What we did

- **A node counts its clients**, by their probes, and asks for a *call interval*: 1 ms for every eight clients that each node has. RTCP spaces its reports in the same way. Below eight, nothing changes.
- **Claims and appends leave on that beat**, unless they fill a call. A worker's turns and a leader's entries are spaced by it too, and idle probes are thinned.
- **A worker sends all its claims to one node**, its [gateway](../docs/internals/soft-claims.md#gateways), which passes them on with its other clients'. Replies are numbered, so a slow leader delays the others by 10 ms at most.
- **The generator gathers requests** for 6 µs for each worker. It had been sending a packet for each, as many as all the calls to the store.

A gateway is only a slow network to the rules of soft claims. The store's simulation runs its rivals through gateways, and the engine's runs on a beat.

We did not put claims in the append's packet. They are served on different threads, and their replies would part anyway.

## The rivals

One run of 300 workers at 400,000 a second, on 15 store machines, with the settings changed every 5 s. Each row is six seconds, so differences in p99 of a fifth mean little.
p50 and p99 are the median generator's, in the median second. Segments are those of a store machine's TCP, the tunnel's own included.

| Worker's beat, ms | Gateway's | Also | p50 ms | p99 ms | Round trip, p50 and p99 ms | Workers' µs | Store's µs | Segments a second |
|---|---|---|---|---|---|---|---|---|
| 2 | 2 | **As built** | 44 | 139 | 5.1, 21 | 131 | 68 | 188,000 |
| 2 | 2 | Stragglers wait 3 ms | 51 | 133 | 5.5, 23 | 133 | 70 | 185,000 |
| 2 | 4 | | 44 | 116 | 4.5, 21 | 130 | 71 | 172,000 |
| 3 | 3 | | 43 | 111 | 4.4, 20 | 123 | 67 | 170,000 |
| 3 | 3 | Turns not spaced by the beat | 47 | 155 | 4.8, 24 | 137 | 70 | 165,000 |
| 4 | 4 | The generator gathers for 3 ms | 44 | 93 | 3.9, 19 | 116 | 69 | 156,000 |
| 12 | No gateway | | 52 | 143 | 6.5, 31 | 126 | 61 | 199,000 |

**A long beat with no gateway is nearly as good here**, and costs the store less. We had expected a wider gap. On 12 slower store machines, at 240,000, a beat of 10 ms with no gateway gave p50 72 and p99 259 ms,
against 59 and 214 with beats of 5 and 3. The gateway stays because that beat must grow with workers times nodes, and a request waits for two of them: on a fast network, that alone would rule out 10 ms. We have not measured one.
For the same reason we kept 2 ms, though 4 suits these tunnels better.

A thin worker's CPU goes by its turns more than by its calls. At 240,000, spacing them by 1.5 ms took it from 173 µs to 149, and by 3 ms to 136.

Admission and the store's cache changed in the same hours, so [the results](runs-many-machines.md) are not this change's alone.

## A bad gateway

At first a worker left its gateway only once it *suspected* it, which takes five late rounds of probes, and ends after ten good ones. A node that loses a quarter of its packets passes that test now and then.
Its 20 clients were stuck for the whole fault, and p99 was 4 to 8 s. Any node will do as a gateway, so now one late probe is enough, and the claims on their way are tried directly. The same fault then passed in 3.4 s.

## Relays

[One slow machine's relays](hundreds-of-workers.md#relays-feed-congestion) had fed a storm that outlasted its load. A worker now has detours on an eighth of its links at most, or 16.
That was tested by chance, when a host took 61% of one machine's CPU. Relayed messages still reached 100,000 a second, and the cluster fell far behind. But they stopped with the load.
Pings [have since been slowed](../crates/engine/src/health/reach.rs) under congestion too. The budget [now holds only for a link's first second of silence](bugs/r3-16-cut-between-large-zones.md).

## On worse machines

These had the gateway, and the old admission controller.

| Store machines | Workers' | Offered | What happened |
|---|---|---|---|
| 12 of 5 cores | 25, then 22, of 5 | 400,000 | 333,000 and 330,000. The store's machines were 80 to 90% busy. |
| 16 of 7 | 24 of 6 | 400,000 | 331,000. The round trip was 10 ms at p50 and 52 at p99, and this was the run with the relays. |
| The best 12 of those | 22 | 400,000 | Held for 25 s, the first 11 with waits of seconds. Then one store host took a third of its CPU, the node was replaced as leader, and the cluster did not recover. |

Every request needs a quarter of the record groups, so **the slowest store machine sets everybody's waits**. Leaders were also replaced during imports, we think because probes waited behind records. They are now answered on the journals' thread.

Keeping the virtual cores awake with idle-priority loops tripled p50. Lowering our own priority below the tunnel's changed little.

## What is still wrong

- **A backlog of write-backs outlasts an overload.** At twice the peak, what 300 workers had not written back grew from 80 MB to 4 GB, and took 20 s to drain. A worker with 32 MB starts nothing, so its requests time out.
  All nodes were merging tables, and one was using twice the others' CPU on records. We take it that one group could not keep up, and do not know why it was that slow. A smaller bound would not make it faster.
- **Giving a node its groups back costs a second or two** of p99 0.7 to 2.2 s. We have not found which step.
- **p99 is six of the p99 round trips**, where the goal is four and 10 ms. A key from another worker costs a claim, a request, that worker's append, and often a second claim.

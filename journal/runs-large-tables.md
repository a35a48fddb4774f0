# Large tables

A record of past runs. [The performance page](../docs/performance.md) has the latest of each kind.

**Ten times the old rides cost the store about the same, but thirty times cost half as much again.** Disk stays level with expiry, and a restart takes seconds.

## On an idle machine

Measured on 32 hyperthreads and one disk, at `c16baf67` with the parallel `import`. Three store nodes and six workers were secured, and had 4.2 million accounts.
`cache-mib` was 1,536, which is the reserve and 11 bytes for each key of the largest store. The load was 100,000 settles a second, with every answer checked and no books read.

```sh
scripts/measure-large-tables target/release/leaseflow /var/tmp/large 14000 1 imports load cost faults cost listings cost
```

| Old rides | 2 million | 20 million | 60 million |
|---|---|---|---|
| The store's µs a settle | 71, 69, 95 | 78, 71, 80 | 92, 131, 108 |
| p99, ms | 10.9, 10.2, 11.7 | 12.9, 11.3, 12.1 | 13.1, 146, 14.2 |
| Keys on each node, millions | 8.6 | 44.6 | 124.6 |
| Bytes of filter and index for each | 2.73 | 2.51 | 2.47 |
| Tables on each node, MB | 298 | 2,172 | 6,326 |
| A node's peak memory under that load, MiB | 1,169 | 1,236 | 1,469 |
| The same while the rides were loaded | 843 | 1,313 | 1,782 |

The three runs were alternate, each for 20 s just after a start. So few merges fall in each that their cost varies widely.
The largest store also served the run with faults before its second, and the host was busy during both.

| What | Goal | Found | Met |
|---|---|---|---|
| Cost and p99 at ten times the rides | Within a fifth | Medians 10% and 11% higher | Yes |
| At thirty times | Within a fifth | 52% and 31% higher | **No** |
| Memory for a key | 2.5 bytes | 2.47, at 125 million keys | Yes |
| A node's memory | Within `cache-mib` | Within it under settles. Over by 16% in a bulk load, 9% while it was filled, and 3% in an import. | **In part** |
| Disk for a ride | 120 bytes | 104 for a restored one | Yes |
| A node with 130 million keys, killed under load | Full speed in 10 s | Ready in 1.7 s, and leading again in 5.5. It wrote 0.55 GB meanwhile, logs included, and has 7.2. | Yes |
| Filling an empty node under load | Half of the disk's speed | 7.7 GB in 10.9 s, where `dd` wrote 305 MB a second | Yes |
| p99 meanwhile | Within twice | 21 to 72 ms in each second, against 9 to 13 before | **No** |
| `import` of 10 million small keys | 1 million a second | 1.01 to 1.05 million | Yes |
| Restoring 120 million keys of real size | 1 million a second | 1.15 million | Yes |
| A listing's first page | | 100 ms in the smallest store, and 131 in the largest | |
| Settles beside 64 clients that only list | Not starved | A median wait of 1.4 to 6.5 s. That has since been [mended in part](generations-at-size.md#listings-starved-payments). | **No** |

## On a busy machine

These are single runs with no TLS, beside other work. Trust the bytes, and not the waits.

- **Expiry.** One store node with `cache-mib` 512 served `bench steady --scale 0.005 --rate 10000 --id-window 120 --receipt-ttl 120 --answers-only` for 37 minutes.
  Over the last three spans of ten minutes its tables averaged 329, 331 and 321 MiB, and its logs 385. Its memory averaged 424, 442 and 457 MiB, so that was still rising slowly.
- **A ride that is settled** takes about 116 bytes once it is sealed.
- **A page** of 100 names among 11 million keys took 142 ms, and 366 ms of the store's CPU. With `cab0d3a5` it took 139 and 364.
- **A node is now filled with one write at a time.** At 20,000 settles a second that ran at 133 MB a second, where `dd` wrote 245, and p99 was no higher than before.
- **Power cuts.** [`scripts/power-cuts`](../scripts/power-cuts) cut a whole cluster four times in a migration, four in a split and its cleaning, and twice in an expiry.
  No key was lost and none came back. `verify` ran through the split, and kept all five promises.

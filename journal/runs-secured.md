# Faults and overload, secured

A record of past runs. [The performance page](../docs/performance.md) has the latest of each kind.

A plain build of `240a58f2`, with the machine and the cluster of [the performance page](runs-headlines.md#with-tls-and-tokens). Each scenario ran three times.
**The host took 0.1%, 5% and 38% as much CPU as the runs used**, and each cell is in that order, so its last figure says little. No answer was wrong, and outside the overload every request was answered.
The books were read, and balanced, after the upgrade and in the last two rows.

```sh
leaseflow bench rolling-upgrade --tls --scale 0.1 --warm-up 5 --seconds 24 --rate 100000
```

| [Scenario](../docs/reference/benchmarks.md#scenarios) | `--rate` | `--seconds` | Figure | Runs | Goal |
|---|---|---|---|---|---|
| `rolling-upgrade`, from this program held to the version before | 100,000 | 24 | Worst second's p99, ms | 131, 639, 127 | 100: **missed** |
| `restarted-store` | 100,000 | 10 | The same | 38, 31, 206 | 50: met in two |
| `killed-leader` | 100,000 | 8 | Seconds until normal | 0.5, 0.5, 0.9 | 1: met |
| | | | Worst second's p99, ms | 426, 393, 1,212 | |
| `lost-zone-killed --workers 9` | 120,000 | 18 | Seconds until normal | 1.1, 0.8, and one with no calm before | 3 |
| | | | Worst 10 s from 3 s on, p99 in ms | 45, 47, 6,750 | About 36: **missed** |
| `lost-zone-silent --workers 9` | 120,000 | 18 | Seconds until normal | 1.6, 1.6, 2.6 | 3 |
| | | | Worst second from 3 s on, p99 in ms | 54, 56, 104 | 100 |
| `overload --multiple 5`, which lasts 10 s | 250,000 | 20 | Goodput, as a share of that rate | 68%, 71%, 53% | 80%: **missed** |
| | | | Seconds until normal | 3, 3, 4 | 5: met |
| `steady --scale 0.01 --warm-up 2` | 500 | 5 | The store's cores | 1.0, 1.1, 1.4 | 0.5: **missed** |
| `steady --postgres 1 --scale 0.02 --warm-up 3` | 15,000 | 8 | p99, ms | 17, 30, 46 | |

- **The runs that lost a zone committed only 100,000 to 109,000 a second**, with none unanswered. Until `6efbb70d`, a sender whose workers were all lost sent no more. So they do not show that 120,000 survives.
- In the overload the generator shared the cores, and sent 0.7 to 1.1 s late at p99.

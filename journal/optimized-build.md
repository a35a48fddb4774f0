# The optimized build was slower than the plain one

**The problem.** `make dist` packs a program that is built with profiles of its own benchmarks. That had gained 12% once, and later runs found its engine 2 to 5 µs slower.
We had blamed the training, which ran on an overloaded machine.

## The cause

A program writes its counts as it exits, and the benchmark *kills* its nodes. So the profile had only the load generator's counts: **none of the engine's functions had run**, against 878 now.
The compiler takes code that never ran to be cold, and compiles it for size. Only the generator got faster.

The benchmark now stops its nodes when `LLVM_PROFILE_FILE` is set, and [the script](../scripts/build-optimized) fails if the engine or the store's node has no counts. It trains with the archive on, and on hot transfers too.

## Figures

An idle 32-core AMD virtual machine, and builds of `638abec9` that were not incremental. Three alternate runs of each, with answers checked and the books not read. The host took under 2% of the CPU.

```sh
leaseflow bench steady --tls --archive --scale 0.1 --warm-up 4 --seconds 7 --rate 200000 --answers-only
```

| Build | The engine, µs a settle | Workers | The store | p50 ms | p99 ms |
|---|---|---|---|---|---|
| `make build` | 17.4, 17.7, 19.2 | 40.5, 39.8, 42.3 | 47.5, 48.0, 50.4 | 7.9, 7.8, 9.5 | 16.2, 15.0, 30.7 |
| With the generator's counts alone, as it was packed | 19.3, 19.5, 20.9 | 42.5, 42.1, 44.1 | 51.9, 53.1, 53.3 | 8.8, 8.6, 12.1 | 18.7, 17.2, 27.8 |
| **With the nodes' counts** | **14.7, 14.9, 15.6** | **34.2, 33.7, 34.5** | **43.0, 43.2, 44.7** | 7.1, 7.0, 6.9 | 13.5, 16.2, 13.6 |
| That, with `MIMALLOC_ALLOW_THP=1`, in two runs | 16.4, 16.0 | 36.4, 35.4 | 45.4, 44.0 | 9.2, 7.5 | 23.8, 17.4 |

Offered 330,000 a second, once each, the plain build committed 264,000 and the mended one 308,000.

The second row was trained on `steady` alone. The third had the script's first four kinds of work, for 4 s each, and not its counters, events and collections.

## Not kept

| Idea | Result |
|---|---|
| Huge pages | No gain, once more. We did not check how many the heap got. |
| One unit of code for each crate, with or without profiles | Two such builds side by side had not ended after 7 minutes, where four units took under 4. Neither was timed. |
| Profiles in `make build` | It compiles the Rust twice more, and needs an idle machine to train on. |
| Counts that are mapped to a file, and so outlast a kill | Not tried. They leave out the targets of indirect calls. |

Failovers, restores and PostgreSQL are in no training, so their own code is still compiled for size.

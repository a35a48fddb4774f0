# What a call costs

## The problem

The rides of the busiest city run one after another, so the cost of one call bounds the whole cluster. One run of Kestrel's settle took 27 to 29 µs on a worker's executor, about four fifths of it in the sandbox. The aim was 12. **That was missed:** a small call is now about a third cheaper, and a large value 1.5 to 6 times.

## How it was measured

`cargo run --release -p leaseflow-runtime --example cost` repeats one call, and reads the thread's CPU clock. The machine was shared (load 15 to 90 on 32 cores), and has no hardware counters. So the programs being compared ran at the same time on the same core, 4 to 12 times over. Even so, linking the same code in another order moved a figure by 4%.

The best round of the old code takes 10 µs, the median round 16, and the executor's sandbox about 22. A profile of a real executor has the same proportions as the loop's. It is all slower together, presumably from a core's busy twin and cold caches.

| Part of a settle, before | Share |
|---|---|
| Rolling back about 36 pages, in which only some 70 cache lines differ | 27% |
| Reading JSON | 16% |
| Writing JSON | 13% |
| Making closures | 6% |
| The interpreter, built-ins, allocation and host calls, with no peak among them | 38% |

No call makes a system call, `tx`'s methods have no JavaScript wrappers, and QuickJS's assertions were already off. An empty call takes 0.3 µs.

## What was kept

- **[A JSON reader of our own](../crates/runtime/src/sandbox/json/read.rs).** It makes no string for a name, gives whole numbers as integers, sizes each array once, and checks for rounding in the same pass. It is fuzzed against `JSON.parse`.
- **The writer** copies a plain string once, and prints fractions with Dragonbox.
- **The first shapes of every object and closure** are in the snapshot, which gave about 3%.

| Best µs a call, without the patch below | Before | After |
|---|---|---|
| Kestrel's `run` | 10.0 | 8.6 to 9.0 |
| Kestrel's `keys` | 4.1 | 3.9 |
| Reading and rewriting 55 KB: 1,200 records | 860 | 570 |
| One object with 3,500 names | 850 | 610 |
| 8,000 integers | 630 | 250 |
| 8,000 fractions | 2,700 | 530 |
| One string | 240 | 40 |

With the C library's allocator in place of mimalloc, the last row was 84 and 24. Rolling back is under 6% of any large value's cost, since it lives in scratch space, which needs no restoring.

The fuzzing was extended when a number such as `562949953421312.25` turned out to be written as `…312.2` and then refused on reading, because Rust would have spelled it `…312.3`.

## What was not

These were throwaway changes of a few lines each, on Kestrel's `run`.

| Tried | Gain |
|---|---|
| Comparing hot pages with AVX2 or AVX-512, and copying only what differs; `rep movsb` | 0 to 5%. Both ways wait for the L2 cache. |
| Aligning QuickJS's 4 KiB pools to pages; also filling their holes before user code loads | 2 to 7 fewer hot pages, and no gain above the noise |
| Taking all of a call's memory from fresh pools | A loss: QuickJS threads a free list through each new pool |
| Building QuickJS without pools | 24 hot pages, 5% |
| Every shape that the settle uses in the snapshot, listed by hand | 3%, too little to learn them for |
| `-O2`; no vectorised stores; one codegen unit for this crate | Under 3% either way |
| `-fno-semantic-interposition`, and more inlining | 2 to 6%. `CFLAGS` would apply to every C dependency. |
| Profile-guided optimisation of QuickJS | 15%, but a profile belongs to one version of one compiler |

Two sandboxes taking turns were not built. A busy chain has no idle time to roll back in, and another core that did it would take every hot line out of this core's cache.

The wrong guess was that most hot pages come from allocation. With none in the snapshot, 29 were still hot: they hold the reference counts of functions, shapes and names.

## Immortal objects

CPython's remedy for that (PEP 683) is to stop counting references to objects that will never be freed. It takes [a patch](../crates/runtime/quickjs.patch) to QuickJS, which also stops a call from allocating in the snapshot's pools. A settle then has 8 hot pages.

| Best µs a call | Without | With |
|---|---|---|
| Kestrel's `run` | 9.1 | 7.0 |
| Kestrel's `keys` | 3.9 | 2.2 |
| 500 workflows, 20 in use by turns | 9.2 | 6.2 |
| 500 workflows, all in use by turns | 20.0 | 6.5 |

That is the design in use. The patch also makes a closure with its shape, and having our own build let us pass `-fno-semantic-interposition`. Kestrel's `run` then takes **6.9 µs beside the old code's 10.4** (9.0 and 14.4 in the median round). Large values cost what they did without it.

The price is that [`build.rs`](../crates/runtime/build.rs) finds `rquickjs-sys`'s source in Cargo's home and compiles the interpreter a second time, and that each new version needs the patch carried over. What a call hangs on one of the module's objects, and then drops with it, now counts as memory until the call ends. One mistake is easy to repeat: while new pools were still linked to the snapshot's, 23 pages were hot.

## Learned `keys` patterns stay

Calling Kestrel's `keys` takes 2.1 µs at best and 3.0 in the median round. Its [learned pattern](function-runtime.md#not-calling-keys) takes 0.3 and 0.4. If a worker is twice as slow at this too, the difference is about 4 of the 100 µs that a settle may use in all, and it falls on the threads that read requests.

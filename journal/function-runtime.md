# Running workflows: a heap that is rolled back

## The problem

Three things are asked of the runtime at once. A settle should cost about 15 µs for its `keys` and `run` calls together. Nothing that one call leaves may be seen by another. And code that runs away must be stopped, with no `catch` able to hide that, and its thread must go on serving.

## Which engine

From throwaway prototypes, on a shared machine, with 4 gets and 4 puts of small JSON values:

| Runtime | µs a call | Calls/s on 8 threads | Limits |
|---|---|---|---|
| Native Rust | 1-2 | 4.6-5.8M | |
| **rquickjs 0.15** with mimalloc | 13-20 | 435-533k | Memory, stack, and CPU with a gap |
| QuickJS from Go | 15-19 | 377-403k | The same engine |
| goja | 39-62 | 76-140k | Deeply nested JSON killed the process |

They left two problems. QuickJS looks at its interrupt only every 10,000 steps, so 200 calls of a built-in on a 10 MB string ran for 14.6 s, and a script could catch a stack overflow. And freezing the globals still leaked closure state, while a fresh context cost 115-204 µs.

## Isolation

The workload is `crates/runtime/examples/settle.ts`: one `keys` call, and one `run` call with 4 gets, 5 puts and 3 steps. Figures are µs for both, from the best of 11 or 21 rounds. The machine was busy throughout (load 5 to 29 on 32 cores), and repeats differed by up to 1.8 times, so trust only the large ratios.

| Way | 1 workflow in the module | 500, one in use | Leaks |
|---|---|---|---|
| None, with rquickjs's wrappers and `JSON.stringify` | 18.1 | 17.1 | Everything |
| Run the module's body again for each call | 18.8 | 693 | Globals and prototypes |
| A fresh context for each call, before loading anything | 158 | | Nothing |
| Copy the whole heap back after each call | 24.3 | 968 | Nothing |
| **Copy back only the pages that calls write** | **18.5** | **20.8** | Nothing |

The first three were a throwaway program, and the fourth a three-line change to `heap.rs`. None was committed.

So QuickJS allocates from a private mapping, and a snapshot of it is taken once the module has loaded. The snapshot's pages are read-only until a write faults, and from then on they are copied back after every call. A settle keeps 34 of its module's 67 pages hot. There is no list of places where state might hide, so none can be missed, and nothing is frozen, so ordinary code works.

`cargo run --release -p leaseflow-runtime --example cost` gave, at load 6 and again at load 29:

| Module | Load ms | Best µs | Median µs | Median µs at load 29 |
|---|---|---|---|---|
| An empty workflow | 1.2 | 7.0 | 7.7 | 8.1 |
| A settle | 1.4 | 18.5 | 21.2 | 26.5 |
| A settle, on each of 8 threads | 1.8 | 23.6 | 24.2 | 34.4 |
| 500 settles, one in use | 39.2 | 20.8 | 21.2 | 30.6 |
| 500 settles, 20 in use by turns | 31.7 | 22.5 | 22.8 | 32.1 |
| 500 settles, all in use by turns | 31.7 | 87.3 | 93.9 | 89.2 |
| A settle beside a table of 100,000 objects | 52.9 | 18.6 | 18.7 | 27.5 |

That misses the 15 µs aim. Copying pages back is nearly half of the time, and calling QuickJS directly with our own JSON writer wins about that much back. The cost grows with the number of workflows in use, since each call writes reference counts in its own code.

Tried without a gain that stood out from the noise, and dropped:

| Idea | A settle, best µs | Without it |
|---|---|---|
| Fill the holes in QuickJS's pools before the snapshot, and keep a fresh pool for each size (35 hot pages) | 18.2 | 18.7 |
| The same, without the fresh pools (30 hot pages) | 20.6 | 18.7 |
| Align the snapshot to cache lines | 18.6 | 18.7 |
| Compare each cache line and copy those that differ: AVX-512 / portable | 16.4 / 20.2 | 18.6 |

The AVX-512 median was worse (23.9 against 19.7), so it is worth another look on a quiet machine. [Later work](call-cost.md) tried that again, wrote a JSON parser, and cut the hot pages to 8.

QuickJS makes each built-in function when it is first used, so every call made `map`, `floor` and the rest anew. The prelude now touches the common ones before the snapshot. Kestrel's `run` went from 37 hot pages to 34, and from 15.1 µs to 14.0 in the quietest of three rounds on a busy machine. Writing plain strings without serde gained nothing.

## Not calling `keys`

Half of all calls, and so of all rollbacks, were for `keys`. But it is only a hint, and nearly every one joins fixed text to its arguments. So a worker [learns that pattern](../crates/runtime/src/patterns/mod.rs) for each shape of arguments, and then calls `keys` one time in 32, to check it.

On an 8-core virtual machine, the thread that reads requests took 14.8, 15.1 and 15.9 µs a settle before, and 10.0 to 11.1 after, in separate runs at 45,000 a second. [Pausing](worker-threads.md) then made it 8.

We thought of three other ways, and built none:

- **One rollback for many calls** would let a request's arguments be seen by the next.
- **Reading the pattern from the source** needs an interpreter for `map`, `push`, conditions and imports.
- **Calling `keys` on made-up arguments** gives the pattern exactly, but a made-up count can send it into a long loop.

A pattern that is guessed from real requests could keep something of them: after a run of requests for `ANNIKA`, `toLowerCase` looks like the fixed text `annika`. So fixed text must appear in the module's own code. A `keys` that looks at a value fools a pattern until a check catches it, which takes about 32 wrong hints however rare the case is. After eight guesses, that shape is always called for.

## The hard stop

Once all of the interpreter's state is in a heap that will be rolled back, a call need not unwind. It runs on a stack of its own, and is simply never resumed. That is how `abort`, a missing key and running out of memory end a call, and why no `finally` sees them. A missing key costs about 2 µs.

For CPU, a timer on the thread's CPU clock ticks every 10 ms. Jumping out from the timer's handler would be unsafe, since it may have interrupted `malloc` or the engine. The handler makes the whole heap inaccessible instead. Host code never touches that heap, so it finishes, and the interpreter faults at its next access, in whatever built-in it is. A stack overflow does the same, after opening a reserve for the code in progress. Ticks are counted rather than the clock read, so a paused process or machine costs a workflow one tick at most.

With a limit of 100 ms (`--example runaways` has all 16 attacks):

| Attack | QuickJS's interrupt | Revoking the heap |
|---|---|---|
| `for (;;);`, a backtracking regex, `indexOf` on a sparse array | 101 ms | 106-112 ms |
| `indexOf` on a 10 MB string, in a loop | 1.8 s | 106 ms |
| One quadratic `indexOf` | 7.5 s | 109 ms |
| `reverse`, `sort` or `join` of an array of length 2^32 - 1 | over 10 s | 105-110 ms |
| Printing a huge `BigInt` in a loop, `flat` of a doubling tree, `normalize` | over 10 s | 110-111 ms |

Guarding built-ins one by one was rejected because the list has no end. Abandoning the thread leaves a core spinning. A child process would put a round trip in every `tx.get`. QuickJS inside WebAssembly would also contain QuickJS's own bugs, but needs a second C toolchain. None of these four was measured.

As a soak, 8 threads ran 27 attacks in turn for 40 s under a 10 ms limit, with 200 innocent calls after each, while the process was stopped five times for a second. All 13,154 attacks were stopped, no innocent call was, and resident memory stayed between 51 and 67 MiB.

## Wrong guesses

- **That 100 ms covers any workflow within the size limits.** Writing and reading 64 values of 64 KiB of dense JSON takes 100-300 ms, and was aborted. Large values now earn time, up to 400 ms more.
- **That a memory bomb meets the memory limit.** Touching 64 MiB took about 100 ms here, so most were blamed on CPU. The limit is now 32 MiB. Slow ones still meet the CPU limit first.
- **That all memory exhaustion passes through the allocator.** `s += s` builds a rope, and reaches QuickJS's longest string, a catchable error, in a few hundred bytes. The prelude turns that error into the memory limit.
- **That growing the last block in place is always best.** A loop that built and dropped an array never reused the one before, and ran out of memory.
- **That valid JavaScript out means the same program.** oxc prints `new (new A().b)()` without the redundant parentheses, and QuickJS gives the last `()` to `b`. The compiler now keeps them.
- **That 32 MiB holds any arguments.** 1 MiB of `[{},{},...]` did not fit. Arguments now have room and time of their own.
- **That only our own signals matter.** Any other handler runs on the interrupted stack, and the kernel kills a process whose stack has no room for it. Threads that run workflows now block them.

## What it does not do

- It needs Linux. The AArch64 half of `signals.rs` has not been compiled or run.
- It is not a defence against a hostile deployer: a memory bug in QuickJS would be one in the worker.
- A built-in that looped without ever touching the heap would not be stopped. We found none.
- A debugger sees the faults. In gdb, use `handle SIGSEGV nostop noprint pass`.
- oxc recurses without a bound, so it is given 4 KiB of stack for each byte of source; the worst we found uses 2. Some absurd sources, such as `a<` 100,000 times, take it over 5 s. Only the deployer's own machine compiles.

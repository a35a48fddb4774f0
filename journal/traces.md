# Learned traces

## The problem

A hot key's workflows run one after another, and 14.3% of Kestrel's rides are on one city's fees. At 400,000 a second that leaves 17 µs a ride
on each thread that sees them all. The executor took 20 to 24. QuickJS's part was 9.6 µs at best, and half of that was the interpreter proper.

## What was tried

µs a settle, JSON text in and out, at best, on a shared machine at cab0d3a5:

| | µs | Why not |
|---|---|---|
| QuickJS | 8.9-10.3 | |
| With gcc's profile-guided optimization | 8.2-12.1 | 5% in the median |
| Boa 0.21 | 88-94 | |
| V8, with no isolation | 3.7-5.4 | A fresh context costs it 700 |
| **Traces** | **0.61-0.68** | |
| Rust by hand, which is the floor | 0.44-0.47 | Native code for traces could win only this gap |

Nothing but JSON text outlives a run. So along one path every object, closure and loop can be worked out in advance, and a few dozen operations are left.

## Two recorders

**The first followed oxc's syntax tree**, and ran the top level itself. It was a prototype, and gave the figures above. One statement that it could not follow,
such as a class, a `new Map` or an import of zod, might have changed any built-in, so the whole deployment lost its traces.
It also had scopes and parameters of its own, and its one wrong answer in 20,000 programs came from differing with QuickJS there.

**The second follows QuickJS's bytecode, on a copy of its loaded heap.** That is the one that was kept.

- The top level is never followed. Whatever it did is in the image, so a replaced `Math.floor` or a setter on a prototype is simply seen. A built-in is known by its C function.
- Scopes, hoisting, patterns and the order of evaluation are the compiler's, with any bugs that it has.
- Packages and the prelude are code like any other. That traces zod, even what it makes with `new Function`, and `tx.schedule`'s and `tx.put`'s checks of their options.
- Regular expressions are run by QuickJS's own engine, for a bounded number of steps.

The price is `quickjs/inspect.c`, which knows QuickJS's structures. An upgrade must review it, and `bytecode.rs`.

## What could go wrong, and what is done

| Trap | Answer |
|---|---|
| A missing guard is a wrong commit | The recorder looks into a register in four functions, and each records a guard. Generated programs and a table of operations are in `make test`. One run in 1,024 is made both ways, which finds a fault only afterwards. |
| A silent cliff | `status` gives each workflow's share, and the line that stopped it |
| Data with no fixed shape | It stays in the interpreter. Samples that teach nothing become rarer, down to 1 in 1,024. A full tree is forgotten after 256 more. |
| Recording stalls the executor | A thread records, and a worker's sandboxes share the trees |
| Internal checks that panic | They turn the workflow's traces off. If a trace has made a wrong call and then left, the run is stopped as a miss is, and made again. That needed no `restart` in each layer. |
| Limits | A recording has a budget of steps that follows from the workflow's limits on memory and stack, with each string charged at its longest |

The generated programs found one fault in the new recorder: `push_bigint_i32` was taken for a short form of `push`, so `26023n` was a number.
The check at birth refused those traces. After that, 80,000 programs and 3.96 million runs, 1.36 million of them traced, gave no difference.
Nor did 20,000 more, once deadlines and collections were traced too.

A change to the prelude can cost traces and nothing else: one `WeakSet` in `tx.schedule` did. So a test requires each example's traced share.

## An independent check

A reading of the recorder beside QuickJS found no wrong result. Nor did 71 programs written by hand, on 602 odd inputs each, or 6,000 generated from fresh seeds.
The faults were in what runs outside the isolate's limits:

| Fault | Mended by |
|---|---|
| The image copied each slice of a string, which QuickJS shares. A top level with the suffixes of 40 KB took 817 MB, and that grows as the square. Names and patterns were copied for each use too. | A string of over 512 units is unknown, as only those can be slices. The rest are copied once. It takes 32 MB. |
| A match counted only jumps and backtracks. Nested lookaheads need neither, so a pattern that was learned on one letter ran for over 20 s on 1,000, and committed. | It counts every instruction, and what a back reference compares |
| A run that passed its CPU limit, while checked or sampled or after leaving its trace, was taken for a difference | It is not compared |

`for ... of` over an iterator, such as `list.entries()` or `map.values()`, is not traced. Its obstacle is only called "a built-in".

## A hot key

`bench steady --global-promo 1 --rate 30000 --workers 2 --scale 0.001 --seconds 5 --answers-only`, without TLS, three alternate runs.
The machine's 32 cores were shared and overloaded, so only CPU time means much. In µs a settle, at the key's holder:

| | Executor | Engine's thread | Network's thread | Both workers |
|---|---|---|---|---|
| `--traces off` | 18.5-18.9 | 19.1-19.5 | 18.4-19.5 | 56.9-57.4 |
| Traces | None: runs stay on the engine's thread | 21.0-22.0 | 17.4-20.1 | 39.7-42.4 |
| And one look-up for each `get` or `put` | None | 19.9-21.0 | 17.5-20.2 | 39.6-41.1 |

The last gain is within the noise of the total. Before it, the limit on keys, collections and counters each searched for the key again.

**The engine's thread is now the limit.** Offered 100,000 a second it was 97% busy, and 45,800 were committed, with the generator late and the workers overloaded.
Offered 70,000 it was 84% busy, and 43,600 were committed.
So the goal of 100,000 on one key has not been shown, and the ceiling on an idle machine has not been measured.

## Not built then: escrows for plain `get` and `put`

They have [since been built](split-values.md).

A trace shows when a key is only added to: a get, a match, an add, a join and a put, with no other use of the value. In `settle.ts` that holds for `fees:*` and `driver:*`.
The counters' escrows could serve those, and the hottest city's rides would no longer gather on one worker. What stands in the way:

- **The change feed.** A put's line has the new value, which no worker knows while the key is split. `add` is defined for a bare number, and not for `{"cents":380}`.
  So either the feed gains a kind of line that a plain `put` may turn into, or such keys stay whole while the archive is on, as it is in the main job.
- **A checked run, or one that leaves its trace, reads the value**, and so merges every escrow. At 143,000 a second, checks alone would do that 140 times a second,
  and a split that lasts under a second is backed off from. Checks would need a made-up value, and a worker that is still learning would merge regardless.
- `put` throws beyond 2^53, so each escrow needs a bound on what it may add. Only whole amounts add up in any order.
- The shape must be stored with the split and with each escrow, so that `tx.add` on such a key still throws. That is a new stored format.

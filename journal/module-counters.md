# Counters in a module

Every run starts from the module as it loaded, so `receipt:${++last}` names one key in every run, and receipts replace each other. [A finder at deploy](bugs/r3-6-plain-counter-repeats.md) went by syntax, in 1,075 lines, with 200 more for two shapes in packages. An independent check showed it wrong both ways: it missed `used.at(-1) + 1`, and refused a service that makes a local `new Ledger()`. Each shape that was added left the next.

**Since.** Own code [may now change nothing](module-state.md). The rehearsals below remain for packages, and for code that was deployed at cluster version 26. The finder at deploy is deleted.

## Options

| Option | Verdict |
|---|---|
| More shapes, or a real points-to analysis | Whether a value comes round to its own place is undecidable, and `eval`, proxies and packages stay out of reach. |
| Abort any run that changes its module | Every cache does. So do zod's `parse`, `uuid`'s `v7`, and a caught error. |
| Try workflows at deploy | There are no arguments and no keys, so most paths are never reached. |
| Rehearse, and compare calls by position | [The first attempt](what-packages-expect.md#counters). A memoized read aborted 49 sound payments in 50, stored ones too. |
| **Rehearse a run that changed its module, and compare effects by name** | Chosen |

## The rule

A name or a value comes from a counter if every run would repeat it, though a run on the module that an earlier one left would have another in its place. Each clause answers a sound program that a plain second run would abort.

| Clause | Sound program |
|---|---|
| Compare final effects, and not calls | A memo skips a read. `sides.reverse()` writes in another order. |
| Only a replacement counts | A flag skips a write. A buffer adds one. A registry throws the second time. |
| Lists are matched by their items, and the rest are paired only between the same kept items, if they are as many and of one shape | A memo emits `rate_used` on a miss, before `paid`. Comparing by index took that for a replacement, and aborted every payment. |
| It must be a number, or move again in a third run | `stats:misses` turns into `stats:hits`, and stays so. The heap's address space has room for three calls for this. |
| It must repeat under 20 other seeds, with the same replacement | A pool of random bytes, and `uuid`'s `v7`. One other seed would take a coin for a counter. |
| It must repeat once the run's writes are in the keys | `tx.get(key) ?? EMPTY`, a map of loaded wallets, and ids from a block that a key hands out. |
| Those writes are also tried one at a time | The same, behind `if (tx.get("paid")) abort()`. To excuse a run that then aborts would miss most real counters. |
| A name with another word before its count is no excuse | None: `declined:ORDER`, written once the wallet is short, was taken for the next `receipt:1`, and hid the counter. `AAB-1` still excuses `AAA-1`. |
| A number that follows both a key and the module has no such excuse, if it moves again in a third run | None: this finds `tx.get(key) + ++n` and `tx.add(key, ++n)`. A module with a copy of a key either ignores the key or agrees with it. A flag that adds to `misses` moves only once. |
| The amount of a `take` is an effect | None: a rehearsal knows only that the key had what the real run took, so `tx.take(key, ++n)` left the same value. |
| The earlier run may be of a neighbouring request | None: this finds `known.set(order, known.size + 1)`, which gives one request the same number twice. If a schema refuses that neighbour, as `z.enum` does `USA` for `USD`, its first 16 texts and numbers are changed one at a time. |

An independent check of the first version found the lists' false alarm, and the two misses in the last rows. The tables in `tests/runtime/counters` have 88 counters and 85 sound programs, and `repeats.rs` has 39 more counters in other effects and files. All are judged rightly. The sound programs must give the same ending and keys as with the check off, under 100 seeds.

## Knowing that a module changed

The heap already knows its hot pages, but every call dirties some: the allocator, the table of shapes, and counts that drift. So as a bundle loads, the interpreter lists the words that hold variables, properties, items, entries and iterators' places. After a commit, those words of the hot pages are compared with the snapshot. The first version found no counter at all, since sealing moves every object off the collector's list.

The run's calls must be written down before that is known. They go into reused buffers. A traced run does neither, and a path that counts is never learned.

## Cost

Interpreted runs on a busy machine, best of 20 rounds, in µs of CPU. The check was turned off with `allowAtLoad`. Differences of 1 or 2 are noise.

| Run | Changes its module | Off | On |
|---|---|---|---|
| Empty, with 90 bytes of arguments | No | 4.1 | 4.7 |
| Three reads and writes | No | 9.9 | 8.6 |
| The same with zod as `args` | No | 34.6 | 34.7 |
| The same with a memo | Yes | 9.7 | 107 |
| The same with a caught error, whose stack the prelude keeps | Yes | 18 | 142 |
| The same with a top-level schema's `parse` | Yes | 38 | 202 |
| Two of `uuid`'s `v7` | Yes | 22 | 218 |

No run with zod, `uuid`, `nanoid` or `bignumber.js` was aborted, in 1,000 each. The rehearsals' own bookkeeping, which parses effects into trees, is not tuned.

## The plain counter is still refused at deploy

With rehearsals alone, `++last` would deploy, and then abort real payments for good. So `compile/counters.rs` refuses what one file shows for certain: the result of `++` on a top-level variable, on a field of an instance that the top level keeps, or in a closure that it keeps. At first any use of that result was refused, and so were a logger's line number, an LRU's tick and a guard on depth. Now the result must reach a write of `tx` or the run's result, through texts, literals, variables and returns alone. It need not be complete, and it refuses none of the sound programs. A counter that is only used as the module loads, from a named function, is refused wrongly, and needs `allowAtLoad`.

## Why three kinds remain

These rules were weighed against the table of sound programs, and none was built.

| Rule | Why not |
|---|---|
| Abort a run of the user's own code that changes a number or a text of its module | That is also a memo of a rate, `hits++`, an LRU's clock and an offset into a pool. |
| Abort if a number that keeps moving reaches a branch or an effect | A bounded cache, `order.push(key); while (order.length > 100) ...`, differs from a limit of 100 payments only in what its 101st run does. |
| Rehearse more runs in a row | `floor(n++ / 100)` needs 101, and there is always a larger limit. Every run with a memo would pay for them all. |
| Set the numbers that move far ahead, and rehearse once | It misses `++n === 100` and counts that are an array's length. It also makes states that no runs reach, such as an index beyond its array, so a sound payment could be aborted. |
| Count a skipped write or an abort in the second run | `if (++n === 1) put(bonus)` makes the very effects of `if (!isReady) put(schema)`. |
| Compare only under seeds that take the real run's branch | Given its branch, a turn that starts at random always moves the same way, and a rare prize from a pool nearly always does. Both are now in the table. |

## What gives way

- Any other counter shows at its first run, in a test or in `dev`, and no longer at deploy. If it reaches production, those runs abort with no effects, and their ids keep that outcome.
- A count that is meant to start again, as in `line:${++line}`, makes the very effects of a mistake. It is aborted until it moves into `run` or is allowed. Code from before cluster version 26 is never checked.
- Not found: a counter that shows only in a third run, one that only makes a later run abort or skip a write, and one on a branch that is chosen at random. They are a known issue, with a test that is expected to fail.
- A word that changes once and then stays, such as `first` to `later`, passes for a cache's miss.
- A cache whose misses are written as a number, such as `reads: 1`, makes the effects of a count, and is aborted.
- A run that changes its module, and whose neighbour is refused, makes up to 34 more rehearsals.
- A trace is learned from a run in which the module's change made no difference. Other values on the same path are checked only once in 1,024 runs.

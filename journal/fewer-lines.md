# Fewer lines: what went, and why the goal was missed

## The problem

The product was to end with fewer lines than it had at `eb77ac0`, events and timers aside. At `c17ab39` it had 8,700 more.

## The count

Rust under `crates/*/src`, without any module that is `#[cfg(test)]`. That leaves out the engine's scripts and the store's simulation.
Events and timers are the files that serve only them: each `queues`, `topics.rs` and `outboxes.rs`. A few hundred more of their lines
are inside other files, and are counted against us.

| | `eb77ac0` | `c17ab39` | After this work |
|---|---|---|---|
| All lines | 36,098 | 46,879 | 45,857 |
| Events and timers | 0 | 2,064 | 2,049 |
| **The rest** | **36,098** | **44,815** | **43,808** |
| The rest, without comments and blank lines | 27,589 | 34,253 | 33,477 |

The last column is `c17ab39` with only the changes below. The same round's work on speed and overload is not in it.

**The goal is missed.** About a tenth of the gap went.

## What went

| What | Before | Now |
|---|---|---|
| A worker's HTTP calls | Each handler took apart its own path, query, headers, body and deadline | One extractor, [`Call`](../crates/worker/src/http/call.rs) |
| `leaseflow status` | Asked the store nodes itself, and described them in its own way | Prints the overview that the dashboard uses. A token is now enough to see the store. |
| A worker's settings | A struct of flags, copied into a struct of settings, each with defaults | One struct |
| Growing a local cluster | Edited a copy of another node's command line | Plans the node as the first ones were |
| Binding a port | Three functions, two types of error | One |
| Cutting an import into batches | Three loops | One, and the importer's own |
| An outcome or a refusal as JSON | Two ways to write each | One |
| A connection's errors | An enum that every caller turned back into `io::Error` | `io::Error` |
| Small twins | Two `HotKey`s, four wall clocks, two kinds of lock in the store, `Hosts` beside `Transport`, `deploy` beside `deploy_with` | One of each |

About 280 of the lines were moved, not removed. Only the checks use them: reserving ports and failing PostgreSQL over, which are now
[`tools/harness`](../tools/harness/src), and the benchmark's images and its watch on other servers.

## Where the growth is

Net lines since `eb77ac0`, by whole files, so roughly.

| Since `eb77ac0` | Lines | Why it stays |
|---|---|---|
| [Soft claims](soft-claims.md), less the forecasts that they replaced | 800 | One durable write for each workflow |
| A worker's and a store's [threads](network-thread.md), cores and memory | 600 | Measured |
| Telling [shortages](shortages.md) from damage, and short restarts | 600 | A healthy node once set its data aside |
| [Failures, dead letters and dry runs](failures.md) | 600 | Users asked |
| The [row cache and its filter](row-cache.md) | 450 | Measured |
| [Packages, schemas and limits](packages-and-schemas.md) | 350 | Users asked |
| [Slow nodes and broken links](gray-failures.md) | 300 | A leader that nobody can reach must give way |
| The sandbox's [own JSON](call-cost.md) | 300 | Measured |
| `leaseflow each`, and [exact numbers](large-numbers.md) | 300 | Users asked for one, and the other fixed a wrong answer |

The other 3,500 or so are spread thinly. Among them are the headers and imports of many more, shorter files, and comments that now give each module's invariants.

## What we got wrong

We expected thousands of lines of repetition and dead code. A search for five equal lines in a row found only boilerplate, and a search for
public functions with no caller found only some that the checks use. The candidates for removal had either gone already, like move budgets, or been measured again and kept:
[learned `keys` patterns](call-cost.md#learned-keys-patterns-stay), [paced deletion](journal-path.md#the-shredder-stays), and
[the rest](placement.md#raced-again-on-the-fast-path). Deriving `Display` saved some 40 lines, since the attributes take lines too.

## What was not done

- **Removing features.** Only that could close the gap. Moving and splitting groups is 1,300 lines, PostgreSQL 1,300, failures and dead letters 600, counters 400.
  All four together would be under half of it, and users asked for each.
- **Removing the precedence graph.** It gains nothing for a settle, but [it does for heavier workflows](engine-thread.md#the-graph).
- **Fewer lines with the same code:** flatter imports, wider lines, or no comments on public fields. None of these makes anything simpler.

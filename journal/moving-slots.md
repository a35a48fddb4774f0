# Moving slots to new groups

## The problem

A group runs on one thread, and their number was fixed at creation. So a store that grew from
three nodes to thirty still had ten leaders, and the only way to more was a backup and a restore.

With 2 billion keys, a slot has 2 million. Whatever moves them must not stop commits, and must
keep all that the contract promises of a shard: who is retired there, that no token falls, which
ids are forgotten, and that a scan gives each key once.

## Options

These were chosen by argument. Only the last of each table was built.

| Who knows of it | Verdict |
|---|---|
| Workers, through a layout that changes | Recovery retires a tenure at "every shard", and a backup scans "every shard". Each would need an epoch, and a retry when it changed. PostgreSQL would have to play along. |
| Workers, through 1,024 shards that never change | A claim is batched by shard, and would carry one key. |
| **Only the store's client** | Chosen. The founding shards last for ever, and several groups may serve one. The engine did not change at all. |

| How records move | Verdict |
|---|---|
| Stop a slot, and copy it | At the rate below, over 25 s for 2 million keys. |
| Copy while it serves, note what changes, and stop it to copy that | Short stops, but a set of changed keys with no bound, on the path of every write. |
| Fork the table at one entry of the log, as TiKV does | Nothing to copy, until the new group moves to other nodes. But half of the keys wait while it starts, and [the start-up rule](start-up-rule.md) makes it wait for every replica. One that skips the entry by a snapshot needs a second way in. |
| **Move a boundary through the keys, a page at a time** | Chosen. A key is on one side or the other, so nothing is tracked. Pages are ordinary entries of the new group's log, so the gate, snapshots and replica moves apply as they are. |

## The design

Records are ordered by slot and then by key, and a group's
[territory](../crates/store/src/control/splits/key_range.rs) is one range of that order. For each page, the
parent *measures* where it ends, *releases* it, and the child *adopts* it. The parent's leader
drives this, since a command that died after a release would leave that page with no group.

- **A child serves one shard only.** A tenure is retired at a shard once its facts are written
  back *there*. With slots of two shards in one group, the first retirement would free keys of the
  second too early. Within a shard, what two groups know can simply be merged, so every page
  carries all that its parent knows.
- **Parent first, then its children.** A retirement, a forgetting or a listing goes to the founding
  group, whose answer says what it had released by then. A page that leaves later carries the
  effect. One that left earlier is the child's, and its answer counts only once it has that page.
  Going in the order of keys instead could chase the boundary for as long as it moved.
- **A scan's cursor is a place in that order**, so it means the same to whichever group has it. A
  backup reads each key once, somewhere, and the key's past travels in its record.
- **A group's number says what it takes**, by [linear hashing](../crates/store/src/control/splits/lineage.rs). So
  there is no map to agree on, and the meta group plays no part. Only where a child is created
  needs a decision, and that is an entry in its parent's log.
- **Journals do not move.** A parent gives away half of the tenures after the last that it has
  heard of. Those journals are empty and open wherever they are.
- **Rows outside a territory are never read**, so each replica drops them when it likes, once every
  replica of the child has them all: one range deletion for each space, and a merge of what is left.

The contract lost one thing, which nothing had used: a request about several keys no longer takes
effect on all of them at one moment. A worker cannot tell that from a store with more shards, so
the model and the engine's simulator were left as they were.

## What it costs

An 8-core virtual machine ran three store nodes, two workers and the load: `bench steady` at 5,000
a second on 4.2 million accounts. Three record groups and three journal groups became six of each,
while an `export` ran. The machine was otherwise idle, but its host was not, as the runs before show.

| Run | Spread took | Keys moved | A page had no group for: mean, longest | p99 before, during, after | Longest wait before, during |
|---|---|---|---|---|---|
| 1 | 38.1 s | 2.24 million | 11 to 20 ms, 54 ms | 44.8, 55.8, 28.9 ms | 108, 118 ms |
| 2 | 29.6 s | 2.11 million | 10 to 17 ms, 40 ms | 31.0, 38.4, 26.0 ms | 71, 77 ms |
| 3 | 29.0 s | 2.15 million | 11 to 13 ms, 41 ms | 12.0, 36.6, 18.2 ms | 22, 75 ms |

A page had about 1,700 keys. The means are those of each new group, as its parent logged them. No
request went unanswered, and the books balanced. Afterwards the parents' tables had 20 to 25 MB, and
the children's 24 to 27.

That is 59,000 to 74,000 keys a second, so doubling a store of 2 billion would take four or five
hours, if the rate held. Nothing in a step grows with the table, but none that large was tried.
Those groups were filled one at a time. They are now [filled side by side](#side-by-side).

A store that has not been spread pays nothing that we could measure. At 15,000 a second on the same
machine, in six alternate runs each, it used 148 to 187 µs of CPU a commit before this work (mean 169)
and 146 to 179 after (mean 168). The p50 ranged from 8.6 to 29.6 ms before, and from 13.6 to 30.5 after.

## Side by side

`verify` at 140,000 a second once took 105 s over "kill every store node amid a spread". We took that for a slow recovery. But the same fault
stops commits for only 1.7 to 3.5 s. The rest is the spread, which the fault runs to its end. A page of 1,700 keys waits for two logs in turn, 14 to 18 ms,
so a group takes about 100,000 keys a second, whatever the machine. That late in the run there were some ten million ids to move.

So `spread` now fills as many groups at once as the store was founded with nodes. They are of different shards, and share nothing.
Under that load, three groups took 1.22 million keys in 4.3 s, with pages held no longer than before. The cluster kept up, and the longest
wait in each 2 s went from about 0.06 s to between 0.09 and 0.8. The price is that several groups' halves are on disk twice meanwhile.

`verify --seconds` also used to wait for one fault of each kind. Unless the faults are named, it now ends on time, and says which it left out.
At 140,000 a second with `--seconds 125`, it went through 20 of the 36 kinds, and gave its verdict after 141 s: every promise kept, in 14.7 million commits.
At that pace all of them take five or six minutes, which we have not run.

## How it is tested

The store's simulation gains [bookkeepers](../crates/store/src/simulation/bookkeeper.rs), which
know what every reply about their keys must be. Each round claims, retires, writes back, removes,
forgets, replays old facts and claims, scans and lists. An operator who keeps being interrupted goes
from two record groups to nine, and moves replicas too. Pages are as small as one key, and faults
wait for a handover. 200 seeds passed at the first attempt, so we planted bugs. Of the usual 12:

| Planted bug | Seeds that failed |
|---|---|
| A page does not say who is retired | 12 |
| Nor the token floor | 8 |
| Nor which ids are forgotten | 2 |
| A parent serves keys that it has released | 12 |
| It gives away a journal that it has heard of | 12 |
| It drops rows before its child has them | 5 |
| A late copy of a page is adopted | 0 |
| A listing does not wait for a page on its way | 0 |
| Nor does a scan | 0 |

The last three need a page to be stuck, which chance did not arrange. They now have
[scripts](../crates/store/src/simulation/spreading.rs).

The contract's suite also runs on a store that has been spread. One of its tests took a scan's first
page for the whole, which the contract never promised, and now reads them all. On real processes,
`verify` has `crash-in-spread`, and `reshape-store` adds groups once it has grown to six nodes.
Three runs of about 70 s, with six such crashes and three such growths, kept every promise.

## Limits

Groups are never merged. Between doublings, some have twice the share of others. Slots are dealt out
by number and not by load, which is enough because hot keys live in workers. A worker still batches
and paces its calls by shard, so one slow group delays its calls to the rest of that shard.

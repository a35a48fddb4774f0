# Sorted collections, and queries

A statement by date needed a hand-made search over numbered keys, and open holds an array kept in step by hand. Every read through an SDK stored its result for ever.

## The design

| Option | Verdict |
|---|---|
| Leases on ranges of keys | Not built. Keys are hashed, so each scan would seek in 1,024 slots, and every claim would have to check the ranges. |
| B+trees whose pages are leased keys | Chosen. A phantom is a conflict on a leaf, and the protocol and both stores stay as they are. |

- **Leaves of 2 KiB, inner pages of 16 KiB.** A write journals its leaf, and a cold read pays a round for each level. By arithmetic, inner pages of 4 KiB would need a fourth level before a million entries.
- **Floors.** Pages are never merged, so a leaf may have one entry, and a range cannot tell how many to ask for. Exact counts would make every write touch the root.
  A parent keeps a lower bound, half the count when it was set. The model test asserts one round for each level, and fails if floors are not kept up.
- **A new page's name** is a hash of the split page's id and upper bound. So every run that would split it wants the same key, and nothing is stored for that.
  A name that is taken is passed over. The first version only peeked at it, so the next run lacked it and tried it again, for ever. A test of that case found it.
- **Writes wait for the run's end**, so all trees are gathered together. A range writes them first, and so needs no code to merge them in.
- **A write to a collection's name throws.** So a run that aborts after writing a key that it never declared now gathers that key, which costs it a round.
- **A query loses its id where it enters**, so it claims nothing for it. If a deploy has made it a workflow by the time it runs, it is refused, since it could take effect twice.

## Figures

On one 32-core machine with other work on it (load 30 to 50), so CPU and counts mean more than waits.

A page of 20, with entries of 103 bytes put in order, took 3 rounds of claims cold and none warm, at one million entries and at ten million. The first is a test. Ten million is near the most that three full levels hold.

`bench steady --tls --workers 3`, one run each, in µs a commit:

| Riders | Entries each, on average | Rate | Plain: workers + store | `--filed` | Ratio for each core |
|---|---|---|---|---|---|
| 400,000 | 1.4 | 40,000 | 96 + 111 | 110 + 125 | 0.88 |
| 20,000 | 30, and 120 for the busy fifth | 40,000 | 83 + 89, p99 23 ms | 138 + 104, **overloaded** at 34,870 a second | 0.71 |
| 20,000 | 27 | 20,000 | | 232 + 214, all answered, p99 45 ms | |

With so few riders, leases moved three times as often as in the plain job. No search for the highest rate within 10 ms has been run on an idle machine.

On an otherwise idle machine of 32 hyperthreads, with `--tls --scale 0.1` and six workers, in three alternating runs of 10 s. Its host was noisy, and all but the last were overloaded:

| Offered | Committed a second | µs: workers + store | µs on the engine's thread | A second for each core |
|---|---|---|---|---|
| 280,000, plain | 243,000; 139,000; 143,000 | 39–49 + 40–53 | 20–25 | 9,800–12,700 |
| 140,000, `--filed` | 124,000; 127,000; 140,000 at a p99 of 34 ms | 58–64 + 72–75 | 26–30 | 7,400–7,600 |

So a filed settle has 0.6 of the plain job's best rate for each core, and 0.7 by its busiest thread. Those riders had few entries each.

One collection, from 256 callers in one Node process, on three workers:

| Work | A second | Reruns for each |
|---|---|---|
| A plain hot key, to compare | 56,000 | 0 |
| Puts at random places | 31,000 | 1.2 |
| A query for 20 of a million | 23,000 | 1.7 |
| Taking the first entry | 15,000 | 2.4 |
| Appends | 9,900 | 3.8 |

An import took 12 s for a million entries in order, and 8 s for 300,000 shuffled.

Appends were the worst: the whole queue waited for a claim at each leaf that it filled. Now a run that splits a busy last leaf asks for the next 16.
In three alternating runs that went from 6,300–8,500 a second to 10,000–12,300, and from 3.6 reruns to 2.4.

## What is left

Each level costs a rerun even when it is cached, since a job learns its pages only by missing them. Remembering a busy root's last path would save that.

## An independent check

Random puts, deletes and ranges over awkward sort keys matched a model on both stores, and runs on either side of 4,096 pages ended within a second. Two things broke:

- An entry's `put` took `{ ttlMs }` and ignored it. It now throws.
- 2,000 `get`s of entries, each in its own page, timed out after 10 s. A run that speculated was told `undefined`, threw, and so found one page at each try. It is now given the last entry that it found, as a plain key is given its like.

## A tree that is no tree

A backup's pages are checked one by one. Pages that share their children make a number of paths that is exponential in the height, while the limit on pages counts each only once.
A scan now keeps the ids that it has reached, and throws at a repeat. A write needs no such check, since it follows one path for each of its entries.

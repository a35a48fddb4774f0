# Filters that shrink

## The problem

With 40 million old rides and `cache-mib` 512, a store fell behind at 50,000 settles a second. Its filters needed 170 MiB and had 80.
A generation whose filter found no room was *unshelved*, and that was a cliff:

- One such generation made memory say "perhaps" for every new key, so each went to a reader thread.
- Each one cost three reads of its file for each new key, on all three replicas. That came to 102 reads a settle, and 344 µs.
- The filters that did fit, and the indexes, left almost nothing of the row cache.

## The options

These are single runs of `bb3b0a76` with throwaway switches, on an idle 32-core machine.

| Option | Reads a settle | The store's µs | p99 in ms |
|---|---|---|---|
| Whole filters for some generations, and none for the rest | 102 | 344 | 6,881 |
| The low 6 bits of every cell | 24 | 258 | 11.5 |
| The same, with rows not charged for filters, which passes `cache-mib` | 22 | 240 | 8.6 |

Any slice of a fuse filter's bits is itself a filter, so the second needs no new format. Building smaller filters would have meant reading every key again.

## What was built

- **Cells are packed with no gaps**, at any width from 0 to 16, and are compared a word at a time. Widths of 4, 8 and 16 alone would have been simpler, but the step from 8 to 4 is sixteen times the reads.
  One plane for each bit would take 48 loads for a whole filter, and a transposition to build. Neither was timed.
- **One level holds for a whole node.** Each table says what it would take at each level, and the highest that fits is chosen. A rise waits for an eighth to spare, since a change reads every filter again.
- **A smaller generation keeps a bit more for each halving.** A false match costs the same in any generation, and a lane may have 48 young ones.
- **Rows come before the bits above 9 a key.** Those bits must fit in half of the memory for reading. The first 9 may take three quarters, because each that is lost doubles the reads.
  Indexes now count against those shares. They used to come out of the rows' quarter, and at the size above they took nearly all of it.
- **The tender changes a shelf's width**, with the writer held up only for the swap. It now starts with its table, because the first table to open cannot know what the others will need.
  So a start can pass the filters' share for a moment, while the other caches are still empty.
- **A match of a shrunken filter is confirmed from the file's whole filter.** So what intake and sweeps decide does not depend on the width.

Indexes do not shrink. If they alone pass three quarters, at about 1.6 bits a key, they still take from rows.

## What it gains

`bench steady --rate 40000 --scale 0.02 --old-receipts 10000000`, on an idle 32-core machine, with no TLS. Each cell is one run of 6 s. Answers were checked, and the books were not read.
The new program also had [two other changes](spare-time.md), which are worth a few µs at most here.

| `cache-mib` | Before: p50 / p99 in ms, and the store's µs a settle | After |
|---|---|---|
| 256 | 8.5 / 25.1, and 381 | 4.2 / 11.5, and 253 |
| 128 | It had not ended when it was stopped at 55 s. Whether it was still loading is not known. | It kept up, at 11.3 / 150, and 370. The run took 50 s. |

So it is a slope, but still a steep one. We did not run a cache in which the filters fit whole, so the goal of a store's CPU within a fifth at 9 bits a key is **not shown**.
Nor were the shares of a half and three quarters raced against others.

# Listing keys by prefix

Keys hash to 1,024 slots, and a row's key is its space, its slot and then its name. That spreads load and lets a slot move as one range, but it scatters the keys of any prefix over every slot.

## The options

Only the last was built, so the others have reasons and not numbers.

| Way | Why not |
|---|---|
| Scan and filter | A rare prefix reads all 2 billion records to fill one page. |
| A second index, by name | Every new key, so every receipt, would pay a second write for something that people do now and then. |
| Slot after slot, unordered | The cheapest for a whole listing: 1,024 seeks in all. But a rare prefix still needs them all for its first page, the cursor is opaque, and nobody can browse it. |
| **Seek in every slot, and merge** | Chosen. Pages are in order, and the cursor is just the next name, so any worker can go on from it at any time. |

A group does not need to know which slots are its own: a seek lands on the next row that exists, which says which slot to try next. So a page costs at most about 2,000 seeks over the whole store. A worker asks each group for twice its even share of the page, and cuts the merged page where the first of them stopped looking.

## What it costs

Three store nodes, six record groups, medians of 21 calls. The machine had 32 cores and a load average near 130, so these are upper bounds of little precision.

| Page | 20,000 keys | 3,000,000 keys |
|---|---|---|
| The first 100 | 15 ms | 37 ms |
| 100 from the middle | 9 ms | 29 ms |
| 1,000 from the middle | 33 ms | 30 ms |
| A prefix that matches nothing | 12 ms | 27 ms |

Listing all 3,000,000 took 92 s, where `export` took 5.6 s. That is the price of order, and the documents send whoever wants everything to `export`.

## Consistency

Records lag journals, so the first page writes every journal back, as an export does. Later pages need not: records never go back, and no promise is made about changes after the listing began.

Values were left out at first, since one that is read outside a transaction looks like an answer and is not one. But people then fetched each with a `GET`, which moves its lease. So the worker now reads the records of a page's names. Only a split counter is read by a transaction: its records lag by different amounts, and their sum may be a count that never was.

## One workflow for each key

`leaseflow each` could have been a job inside the cluster, with a cursor in a key, an owner and a failover. It is a loop in the client instead, because ids already give what matters: a key's run has the id `JOB:KEY`, so a repeat is a replay. The checkpoint only saves time, and remembers an id that was made up. The price is an outcome stored for each key, and that somebody must run the command again.

On a busy machine, with three workers, it migrated 200,000 keys in 4.0 s on our store, and in 17 s on two PostgreSQL shards. Listing them on ours took 3.0 s, 4.0 s in reverse, and 5.6 s with values.

`export --prefix` at first filtered a whole scan at the worker. A listing cannot stand in for it, since that leaves out keys that were deleted after the snapshot. So a scan now takes the prefix, and seeks to it in each slot.

## Many listings at once

A store group answers reads in the order of its log, so write-backs and logged claims wait behind a page. With four pages from each worker in line, sixteen listings could stall payments. A worker now has one page at the store at a time. A group did them one after another anyway, so listings lose nothing.

`bench steady --rate 30000 --scale 0.02 --workers 3`, beside sixteen listings that page without pause. Other work kept the load between 40 and 58 on 32 cores, so these show a direction and no more.

| Pages at once, for each worker | Commits a second, in each run |
|---|---|
| Four | 16,067, 21,834, 29,970 |
| **One** | 29,877, 30,054 |
| One, and a rest as long as the page if others wait | 30,053, 18,199, 30,184 |

The rest showed no gain, and was dropped. At 15,000 a second or less, from one closed-loop client, sixteen listings cost a tenth to a half with or without either.

One page that the store never answered then held up all of that worker's listings, for as long as its caller cared to wait. So a turn lasts a second at most.
And four listings that waited for a record group kept out `deployments` and `upgrade status`, which need none. Those now have a limit of their own.

## Long pages

Listings ran at 10,000 to 17,000 keys a second, and `each` followed them. A page of 1,000 opens a cursor in each of 1,024 slots, and is read twice to see whether a key in it is about to expire. So nearly all of its cost is fixed.

| Option | Verdict |
|---|---|
| `each` takes its names from a scan | Its bookmarks and its witness rest on the order of names, and listings would be no faster. |
| A worker reads ahead, and keeps the names | A cursor is only a name. Names that were read for one listing could be given to a later one, which must not miss a write from before its own first page. |
| Read a page once | It halves the cost at best, and needs a new reply from both stores. |
| Raise `limit` for everybody | The last release refuses over 1,000, so every client would have to try, and fall back. |
| **A page offers `nextLimit`** | Chosen. It does so from version 26, when every worker takes it. No rule on expiry or on journals changed. |

In three alternate runs on an idle machine, 100,000 keys were listed in 2.8 to 3.0 s before, and 0.6 to 0.8 after. `each` took 3.8 to 4.0, and then 1.8 to 2.1.
We had hoped for ten times. A million keys go at about 200,000 a second, which is 5.7 times the old rate, and `each` now waits for its runs.

A page of 20,000 ends at a mebibyte of names, for slow links. A shard is now asked for its even share and the usual spread of that, and not for twice its share.

`each` takes pages of at most half of what it has listed, since a stop goes back to the start of a page. Its default stays at 256 in flight.
On a busy machine 256, 1,024 and 4,096 gave 40,000, 57,000 and 71,000 a second, in one run each. But the longer queue would be in front of payments, and slow workflows would run out of time in it.

## Left open

The line still grows with the number of workers that are asked. Under load one listing got only 4 to 24 pages a second, even among 5,000 keys, probably because each page sorts its group's write buffer. Pages are [now read off the path that applies entries](generations.md#listings-and-the-log-that-is-kept-for-a-snapshot).

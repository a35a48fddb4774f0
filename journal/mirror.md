# A mirror in PostgreSQL

**The problem.** The recipe for a warehouse rewrote every row at each cut, so from about 250,000 rows it never caught up. Each team would have written its own, with counters, deadlines and exact numbers to get wrong.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where the cursor is | In the transaction that has the rows. Each transaction first locks it, and checks that it is the one last seen. | An advisory lock against a second mirror. A killed mirror's session may keep that for minutes, and the check is needed anyway. |
| Several prefixes | An export and a feed for each, committed only where all are at one cut | One request with several. It would read the archive once, but changes how a token's prefix is checked. So there are at most eight. |
| Values | `json`, which is the text as it was written | `jsonb`. It refuses `\u0000`, so one such value would stop the mirror for good. |
| Writing | One statement for each kind of change in 4 MiB of lines, after those to one row are folded into one | A statement for each change |
| Loading again | `delete`, in the transaction that loads | `truncate`, which is faster, but blocks readers for the whole load |

Two exports are of two snapshots, so the tables are no cut until each feed has passed its own. The first commit waits for that.

## Measurements

One run each of `mirror --once` on a 32-core machine, with PostgreSQL 15 beside it, while two other measurements ran.

| Rows | Loading them | A change to each | One change |
|---|---|---|---|
| 100,000 | 2.0 s | 1.9 s | 0.7 s |
| 1,000,000 | 11.8 s | 23.1 s | 1.1 s |

A cut now costs what it changes. Reading and writing take turns on one connection, so overlapping them, or `COPY` for a load, may be faster. Neither was tried.

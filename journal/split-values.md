# Split values: escrows for plain `get` and `put`

## The problem

On many machines one key's holder [fills at 52,000 runs a second](hottest-worker.md). Kestrel's hottest city needs 57,000 at 400,000, and 143,000 at a million.
[Counters](counters.md) spread such a key, but the job uses `get` and `put`. A [trace](traces.md) shows that `fees:*` is only added to.

## Giving a run a wrong number

Only the last was built, so the others lost on argument.

| Way | Why not |
|---|---|
| Rewrite the trace's get, add and put into `tx.add` | Paths share their start in the tree, so at the get it is not known whether the number will be used. A checked run has no trace to rewrite. |
| A guard on a range, as `take` has, for promos | `settle` returns `promoLeft`, which is the exact budget. No range stands in for that. **A promo stays one key**, with its holder's ceiling. |
| **Give the run its portion's value, and ask for a proof afterwards** | |

The `get` gives the value as it was at the split, plus what this worker has added. The default is that such a run has no effects, and is made again on the whole.
Only a proof lets it commit: every call that named the key is one of the trace's, and the split numbers reach nothing but their own places, through exact additions.
The engine itself checks that the rest of the text is unchanged. So a run may read a name or a rate beside the sum, and add to a key twice.

- **A checked run** gets the same wrong number in the interpreter, and the trace that agrees with it gives the proof.
- **A path that is not learned yet** is recorded there and then. Otherwise 300 workers, with dozens of paths each, would cost thousands of merges.
- **2^53.** A base is under 2^52, 1,025 portions of 2^41 are about 2^51, and a run's 2,000 steps of 2^39 are under 2^50. Past any of those the key is merged.

## The feed

A put's line needs a value that no worker knew. Additions commute, so the feed's order is as good a serial order as any, and the feed adds the portions up.
A reader that resumes needs the totals at its cut:

| Way | Why not |
|---|---|
| It reads back to the split | That may be days |
| Merge every few seconds | Each merge is in the p99 |
| The writer of cuts reads every segment | 400,000 transactions a second on one worker |
| **A segment has its last write of each portion in a small object beside it, and each cut has the totals** | It costs the writer a GET for each segment |

Two cases would still be wrong, and one rule covers both: a split serves one timeline and one snapshot, and begins only after that timeline's first cut.

- What was added before the first cut is in no segment.
- An export's cursor skips the lines that the export has. If one of those came after a line that it lacks, the reader's last value would be short.

What is lost is real-time order in the feed between two additions to one split key, as for a counter. To keep it would take a message between them, or clocks.

## Placement

| Found | Done |
|---|---|
| Learned routes send all of a city to one worker, so the key never looks shared. They last 20 s. | A crowded key gives no advice, and its home retracts what was given |
| To spread a city costs its drivers and riders their cache | Only from 5,000 runs a second, and above the other workers' mean |
| Half the rides have a promo, and all of a city's promos had followed its fees to one worker | A split value weighs less than any other hot key. A worker with a portion and over 1.25 times the mean sheds keys. |
| Shedding gave all to the first taker: 11,500 runs a second, where the mean was 6,300 | Such a worker picks the idlest |
| In `hot-promo` each city's fees are lent to the promo's holder, and the city waits meanwhile | A key that is lent more than about once a second is split too, and keeps its weight and its routes |

On PostgreSQL nothing is split unless asked for, since `lagging_values` would show null, and a sum in SQL would be short in silence.

## How it is checked

- Generated programs mostly add to a number, and now and then leak it. Whenever a trace vouches, the interpreter must agree with that number raised by up to 2^51. About half of 19,200 runs are vouched for.
- The counters' property test has plain values too. A quarter of the simulator's seeds run again with them: 1,600 seeds with the archive on passed, with 34,710 such puts in their feeds.
- `verify` has such a key, and its feed's reader requires each put to count one more than the last.
- Six planted bugs are each caught.

## Figures

Every ride on one key, at `ca5af59e`, on an idle 32-core machine, in three alternate runs of
`bench steady --tls --archive --cities 1 --rate 100000 --senders 3 --workers 6 --scale 0.1 --warm-up 8 --seconds 6 --answers-only`:

| | Settles a second | p50 | p99 | Busiest engine thread | µs a settle, workers + store |
|---|---|---|---|---|---|
| Split | **All 100,000** | 5.7-8.1 ms | 17-29 ms | 57-65% | 81 + 71 |
| `--split-rate never` | 58,600-70,000 | 57-85 ms | 8.6-9.8 s | 96-99% | 33-41 + 51-54 |

The rest are single runs without TLS, on 32 shared cores with a load of 45 to 65. So they show where work runs, and their waits mean little. Answers were checked.

| Load | Runs a second at the busiest worker | Done | p99 |
|---|---|---|---|
| `steady --cities 1 --archive` at 70,000, 6 workers | 19,000, and 6,300 at the idlest | All | 27 ms |
| The same at 100,000, 4 workers | 30,000-38,000 | 99,400, with 21% sent again | 2,834 ms |
| `hot-promo` at 30,000, 6 workers | 8,000 | All, with 300 loans a second by its end | 23 ms, and 58 for hot rides |
| The same with `--split-rate never` | 13,000 | All, with 2,300 loans a second | 1,786 ms, and 1,925 |

**Two other pairs collapsed both ways, and worse with splits.** `hot-promo` at 30,000 did 9,700 a second, against 17,100 with none. One city at 100,000, secured on 6 workers,
did 30,300 against 48,700. There the engines' threads waited 93 µs for a core for each 25 that they ran. Spread work costs more CPU, since batches are smaller: 63 µs a ride, against 38.

`hot-promo` has a fault of its own, which is older than this. From a cold start, each city's fees are given to the promo's holder before they are hot. The first forward then teaches
that city's clients the route, so affinity never moves the key back, and 85 to 90% of all rides end at one worker. With splits that worker sheds them after about 4 s.
Such a key now [gives no advice](learned-routes.md#the-funnel).

On an idle machine, `hot-promo --tls --scale 0.1` at 100,000 ran three times each, alternately, for 8 s after 5. Neither program has that fix, and they differ in more than splits.

| | Bystanders' p99 | Hot rides' | Local | Lease moves a second | Workers' µs |
|---|---|---|---|---|---|
| `679eb3a4` | 1,106-1,983 ms | 1,098-1,860 ms | 53-67% | 27,000-35,000 | 57-61 |
| `fee8e42e` | 7.8-8.6 ms | 18-21 ms | 94% | 4,800-5,200 | 71-73 |

## An independent check

Real clusters ran 35 workflows on the same 16 keys: eight that only add, and others that return, branch on, copy, swap, round, reorder, expire or delete what they add to.
The feed was replayed through the same code in Node, and every result and value compared. That was 180,000 runs and about 680 splits, under kills, pauses, redeploys and exports,
once with `--traces check` and once on PostgreSQL. Cursors, the feed's shares, `restore --to` and a promoted standby all agreed. So did watches, an import, and an upgrade from b160eb71 with a rollback.
**No commit was wrong.**

| Found | Done |
|---|---|
| A key that cooled unread, as a total for each minute does, stayed in every later cut, with each worker's portion. Forty keys on four workers took a cut from 29 bytes to 1,886. | A portion has the tick of its last write. After an idle hour it can only be merged, and a total whose portions all have lapsed is dropped. To end every split each hour would be simpler, but would merge the hot ones too. |
| After a restart with `--split-rate never`, a split key stayed split | Such a worker uses no portion, so it merges |
| A standby refused any listing with values that came to a split key, since that ran a `GET` | It adds up the records, as an export does. Both refuse if a listed escrow is not loaded, where an export gave a short sum. |
| `--log-console` shows a portion's number before the run is made again | Documented, beside the guesses of reconnaissance |
| A dry run may see a true sum that no line of the feed has, since it merges nothing | That follows from the feed's order |
| Beside the point: on a kept HTTP connection, a call that waited 500 ms was told "the client closed its side". The fast path had moved the socket, and the check polled the old descriptor. | It takes the descriptor from the stream |

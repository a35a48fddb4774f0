# Collapses that feed themselves

Three kinds are mended: [a shared key drew all work to one worker](bugs/r2-44-shared-key-draws-all-work.md), [limits refused the wrong work](bugs/r2-45-limits-refuse-the-wrong-work.md), and [an overload unseated leaders](bugs/r2-45-overload-unseats-leaders.md).
To find them, a throwaway patch had each worker log its counters ten times a second. It was in every run below.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who notices a route that misleads | The worker that it floods, from a sample of its requests | The client: there are four, and programs keep old ones. A rule for read-mostly keys alone: a region or a currency in a key's name does the same. |
| How to keep a busy leader | A wider margin in a crowd | Holding only the second leader down: with a dozen groups, the first replacements are already a collapse. More rounds of evidence: an overload outlasts any number. Neither was built. |
| Retries after `unavailable` | Left as they are | A budget, as after `overloaded`. They doubled the load in the worst run below, but a budget would slow every failover. Not built. |

## Every run

All were on an idle 32-core machine, with `--tls --answers-only`, so answers were checked and the books were not. Six workers are at `--scale 0.1` unless it says otherwise. 102 workers have six store nodes and `--scale 0.02`.
In `overload`, a request that is still refused after 2 s counts as unanswered.

**With the fixes of advice and of limits.** The machine's host took 14 to 32% of the CPU that was asked for, but for the two runs with hot keys.

| Run | Seconds | Unanswered | p99 ms | Seen |
|---|---|---|---|---|
| `mixed` at 100,000, twice | 8 | 0, 0 | 141, 144 | Work was even, but each rewrite brought a burst of forwards and handoffs. That was the backlog of readers. |
| `steady` at 200,000, twice | 20 | 19,569, 0 | 7,700, 155 | Commits took 30 to 130 ms. At least 120,000 a second went on. |
| With `--archive`, twice | 20 | 0, 0 | 5,407, 3,604 | In the first, write-backs fell behind for 3 s, until every journal was at its bound. |
| `overload`, three times 250,000 | 20 | 5.8 million | | 155,000 a second committed, no job timed out, and waits were normal after 4 s. |
| `steady --cities 1` at 100,000, scale 0.02 | 10 | 61,085 | | A steady 72,000 a second. The rest was refused, and no job timed out. |
| `hot-promo` at 100,000, scale 0.02 | 10 | 0 | 14 | |
| `lost-zone-killed` at 140,000, scale 0.05 | 24 | 8,783 | 6,029 | Four workers were hardly enough. |
| 102 workers, `overload` from 40,000 to 240,000 | 24 | 3.3 million | | It collapsed in the warm-up, to about 2,000 a second. |
| 102 workers, `lost-zone-killed` at 40,000 | 30 | | | It failed, with 248 tenures fenced. |

**With the backlog of readers mended too,** and a shorter window in the journal that was [taken out again](bugs/new-burst-outlasts-its-timeout.md#what-is-left). The host took up to 9%.

| Run | Seconds | Unanswered | p99 ms | Seen |
|---|---|---|---|---|
| `mixed` at 100,000 | 8 | 0 | 21 | No forwards |
| `steady` at 200,000 | 22 | 0 | 22 | |
| With `--archive`, twice | 22 | 0, 44 | 173, 717 | One or two workers refused a little for most of the run. |
| 102 workers, rising to 60,000 over 20 s | 3 | 500 | 9,437 | 26 leaders replaced, and 2,000 a second at the worst |
| 102 workers, `overload` from 12,000 to 36,000 | 16 | 0 | 163 | |
| From 12,000 to 72,000 | 20 | 206,203 | | 47,000 a second, 16 leaders replaced, and 9,868 jobs timed out |
| 102 workers, `lost-zone-killed` at 12,000 | 24 | | | It failed: the benchmark's relays ran out of descriptors, and cut the zones apart. |

**With the store's wider margin too.** The host took under 1%.

| Run | Seconds | Unanswered | p99 ms | Seen |
|---|---|---|---|---|
| `mixed` at 100,000, ten times | 10 | 0 in all | 9 to 11 | No worker had over 17% of the work. |
| `steady` at 200,000, ten times | 10 | 0 in all | 10, 11, 12, 12, 14, 14, 15, 20, 30, 197 | Three resent some: 584, 7,261 and 84,929. |
| 102 workers, `lost-zone-killed --zone-rtt-ms 0` at 25,000, twice | 30 | 0, 0 | 82, 74 | One second had a p99 of 0.5 s. No survivor was fenced. |
| 102 workers, `overload` from 25,000 to 75,000 for 5 s, twice | 10 | 0, 0 | 383, 227 | No leader was replaced. Waits were normal after 1 s. |
| From 25,000 to 150,000 for 9 s | 18 | 351,386 | | 103,000 a second, and 4 jobs timed out. Normal after 2 s. |

**The same program,** while the host took 4 to 8%.

| Run | Seconds | Unanswered | p99 ms | Seen |
|---|---|---|---|---|
| `mixed` at 100,000 | 60 | 0 | 14 | |
| `steady` at 200,000 | 60 | 0 | 141 | Commits slowed and write-backs fell behind for 3 s. One second's p99 was 967. |
| 102 workers, `lost-zone-killed --zone-rtt-ms 0` at 50,000 | 24 | 0 | 2,687 | Some waited for seconds before the kill too, and for 7 s after the return. |
| 102 workers, `overload` from 50,000 to 150,000 for 5 s | 10 | 438,376 | | Work was refused before it began. 62,000 a second, no leader replaced, and 550 jobs timed out. 4 s later p99 was still 713. |

So 102 workers sustain about 50,000 a second here, and more only while the host is quiet.

## An independent check at full length

Ten runs of each at `85fdbb11`, secured, at scale 0.1, with the default 60 s. The books balanced in all.

| Load | Unanswered | p99 ms |
|---|---|---|
| `mixed` at 100,000 | None | 12.9, 16.9, 9.9, 9.9, 9.9, 12.7, 13.8, 10.6, 9.8, 9.7 |
| `steady` at 200,000 | 7,367 in the second, and 3,139 in the eighth | 91.6, 2,556, 18.7, 25.7, 25.0, 15.7, 18.9, 2,359, 23.0, 12.9 |

So the short runs above had hidden a stall. The fifth had waits of 5 s too, and in it and the eighth the host took under 0.5%.
In the two that failed, an engine thread was 83% busy, against 60 to 69%. The earlier program was not run at this length.

With 102 workers at 25,000 a second, a killed zone and 5 s at 75,000 each left nothing unanswered, and passed within a second.

## What is left

- `steady --archive` at 200,000 is at the limit of one or two of six workers, and has waits of seconds. We did not find which of their threads is full.
- At 200,000, with or without the archive, the store now and then falls behind with write-backs for 3 s. We did not find why.
- One `steady` run in ten had a second with a p99 of 1.3 s. It passed by itself, and its cause is not known.
- Nothing here was run on many machines.

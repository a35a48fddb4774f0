# What these fixes cost together

`leaseflow bench steady --tls --scale 0.1 --warm-up 4 --seconds 10 --rate RATE`, with and without `--archive`, on an idle AMD EPYC machine of 32 cores. `09bb36ff` and `e47297d4` took turns, three times. Each cell has the three runs.

| Rate | Archive | p99 ms before | p99 ms after | Workers' µs before | After | Store's µs before | After |
|---|---|---|---|---|---|---|---|
| 100,000 | Off | 7.6, 7.1, 7.0 | 7.4, 7.2, 7.5 | 70, 69, 68 | 69, 69, 69 | 73, 73, 71 | 73, 70, 73 |
| 200,000 | Off | 11.3, 11.0, 99 | 10.9, 11.6, 11.3 | 38, 38, 38 | 38, 37, 38 | 47, 47, 45 | 47, 47, 46 |
| 100,000 | On | 9.7, 9.8, 9.8 | 9.5, 9.8, 9.9 | 74, 74, 73 | 74, 73, 74 | 74, 74, 74 | 73, 74, 72 |
| 200,000 | On | 29, 28, 287 | 107, 22, 881 | 42, 42, 43 | 43, 42, 45 | 50, 49, 47 | 48, 49, 49 |

No request went unanswered, and the books balanced in every run. The CPU of a commit is the same within the noise.

At 200,000 with the archive on, both programs sometimes stall for seconds: one run of three before, and two of three after, with 75,000 to 103,000 requests resent. Three runs cannot tell whether that has become more likely.

Later fixes were not timed. One of them takes a lock once more for each append that a follower receives.

## The fixes for leaks, crashes and hangs

An independent run timed `7eaf9fcf` against `df6d9859`, three times each in turn, on 32 idle cores: `bench steady --tls --scale 0.1 --warm-up 4 --seconds 10`.
Nothing went unanswered, and the books balanced. The fixes of regressions that followed were not timed against it.

| Rate | Archive | p99 ms before | After | Workers' µs a commit before | After |
|---|---|---|---|---|---|
| 100,000 | Off | 8.6, 7.4, 7.7 | 8.0, 8.3, 8.8 | 70 to 72 | 71 to 73 |
| 200,000 | Off | 391, 10.7, 14.3 | 42.5, 11.8, 11.0 | 38 to 40 | 38 to 40 |
| 100,000 | On | 11.2, 10.4, 10.1 | 10.7, 10.3, 10.5 | 75 | 76 |
| 200,000 | On | 22.9, 27.8, 24.6 | 28.3, 31.7, 383 | 43 | 43 to 44 |

## The fixes of the other promises and the checks

`bench steady --tls --scale 0.1`, three alternate runs of 10 s, p99 in ms. CPU for each commit was within about 3%. The run with 2605 ms left three requests unanswered, and no other left any.

| Rate, archive | `0df8881f` | `cd0fce39` |
|---|---|---|
| 100,000, off | 10.0, 7.4, 7.2 | 8.4, 7.6, 8.8 |
| 200,000, off | 2605, 12.9, 11.8 | 147, 14.2, 12.1 |
| 100,000, on | 40.7, 10.3, 10.2 | 12.5, 9.7, 11.8 |
| 200,000, on | 29.6, 27.5, 32.3 | 39.4, 67.1, 569 |

The last row looked like a regression, but six more runs of each did not bear that out: 479, 27.8, 47.1, 279, 188 and 23.9 before, and 29.7, 24.2, 30.6, 2212, 24.7 and 25.2 after.

## Tests that needed tightening

An independent reading of the changed tests found four that proved too little. [They were tightened](r2-62-checks-that-proved-too-little.md).

## The fixes of cluster version 25

`bench steady --tls --scale 0.1`, three alternate 10 s runs, p99 in ms. The candidate still had the two fixes that were taken out. CPU per commit did not rise, and nothing went unanswered.

| Rate, archive | `92ba7585` | Candidate |
|---|---|---|
| 100,000, off | 8.7, 9.0, 8.0 | 7.3, 7.5, 8.1 |
| 200,000, off | 49.4, 13.0, 23.2 | 12.4, 11.6, 12.2 |
| 100,000, on | 11.1, 9.7, 9.9 | 10.0, 10.0, 10.6 |
| 200,000, on | 41.5, 26.8, 36.9 | 29.7, 29.3, 41.5 |

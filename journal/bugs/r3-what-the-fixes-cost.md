# What these fixes cost

`leaseflow bench steady --tls --rate 200000 --scale 0.1`, for 30 s, in three alternate runs on one 32-core AMD EPYC. The candidate was `d13d2c0b`, which has every change on the path
of a commit. Queries were timed with `QUERIES=1 sdk/bench`, and the new SDKs against both programs.

| | `bb3b0a76` | `d13d2c0b` |
|---|---|---|
| p50, ms | 7.4, 6.8, 7.5 | 6.8, 10.5, 9.7 |
| p99, ms | 14, 41, 166 | 15, 25, 44 |
| Unanswered | 0 | 0 |
| Workers, µs a commit | 40.7, 39.0, 39.7 | 39.3, 40.4, 41.0 |
| Store, µs a commit | 51.4, 48.2, 48.5 | 49.4, 49.7, 50.9 |
| Queries a second, TypeScript | 117,327, 118,145, 128,914 | 124,952, 127,235, 121,243 |
| Queries a second, Go | 127,445, 135,178, 134,963 | 132,038, 127,360, 120,290 |
| CPU that the host withheld, s | 5, 1, 1 | 19, 216, 122 |

By the medians, a commit takes 2% more CPU, and queries are 6% faster in TypeScript and 6% slower in Go. The candidate's p50 is worse in the two runs whose host withheld most CPU.
That figure covers a whole run, which for the candidate also had [a crowd](../crowd.md), so it does not show when the CPU was withheld. Go's queries and the p50 need timing again.

Not measured: the bytes that each event now carries, and runs with a deadline within a minute, which run twice.

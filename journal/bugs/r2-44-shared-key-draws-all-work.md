# A key that all requests read drew their work to one worker

**Found by** an independent stress test.

**How it showed.** With no fault, `bench mixed --tls --scale 0.1 --rate 100000` left 18,000 to 600,000 requests unanswered in five runs of seven. One worker of six ran 81 to 99% of the work, even at a tenth of that rate.
With no learned routes, one run in four still had a p99 of 860 ms.

**Causes and fixes.**

| Cause | Now |
|---|---|
| A key is hot after 8 uses, and read-mostly only after 12. Advice that was given in between named the tariff, which is in every request, and was never retracted. | A new hot key gives no advice at first. Its home corrects any worker that forwards for a read-mostly key. |
| Any other value that is both in a key's name and in other keys' requests does the same, and so does a key that is no longer written. | Each worker [checks clues](../../crates/engine/src/placement/clues.rs) against one request in 64, and retracts those that mislead. A value under two members is no clue. |
| When the tariff was rewritten, its readers queued for it. That counted as a backlog, which makes a key stay, with four times the weight of its jobs' hottest. So every other worker forwarded all its work to the tariff, or to its borrower, once a second. | Only a key that is at home, and is not read-mostly, stays for a backlog. |

**Cost.** Requests whose only clue misleads take a hop. A new hot key gives advice up to a second later. No format changed.

**Tests.** In the engine's scripts: the last four of `learned_routes.rs`, and `a_backlog_of_readers_does_not_draw_all_work_to_a_key_when_that_is_rewritten`. [Collapses](../collapses.md) has the runs.

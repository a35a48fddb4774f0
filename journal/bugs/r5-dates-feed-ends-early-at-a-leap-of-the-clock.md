# The feed's `--until` ends early at a leap of the store's clock

**Open.** An independent check of operations, by a model, found it on `4ff888ae`. It breaks P16, and [what `--since` and `--until` keep](../../docs/reference/changes.md).

**How to see it.** Pay 10 times, put the clock of PostgreSQL's primary an hour ahead for 2 s, and pay 10 times more. The whole feed dates all 20 rightly, between two times A and B.
`changes --since A --until B` exits with 0, names no gap, and lacks the last 10. `history`, with its `is_whole_until` and `read_kept`, was not tried.

**The cause.** `Reader::step` (`crates/worker/src/archive/feed.rs`) ends at the first cut that is dated after `until_ms`.

**The proposed fix**, which nobody has tried. Find the end by `last_cut_by`, as `--since` finds its start.

`tools/promise-check/run known:feed-until` shows it, and is expected to fail.

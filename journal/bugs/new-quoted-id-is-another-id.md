# An id in quotes was another id

**How it showed.** The IETF's draft spells `Idempotency-Key` as a string of RFC 8941, `"order-17"`. We took the quotes for part of the id.
A client that kept to the draft, and cancelled `order-17` after an `unknown`, heard that a committed payment had never run. A retry by an SDK paid again.

| Way | Verdict |
|---|---|
| Refuse an id in quotes | It breaks clients that kept to our own docs, and they could no longer ask for what they had stored. |
| Take the quotes off in the header only | An SDK's id `"x"` would be one id in a frame, and another once it fell back to HTTP. |
| Take them off everywhere, and forget the past | A retry of an id that is stored with its quotes would run again. |
| Have every run read both keys | Right, but a second claim for every commit, for ever. |
| Rename the stored ids at the upgrade | They hash to other groups, both spellings may have outcomes, and any old backup brings more. |
| **Look under the quoted name first, if the request has one** | Chosen. It is in the engine, so no way in can miss it. |

A lookup or a cancel of a bare id that has no outcome also reads its quoted twin, and copies what it finds. The upgrade stops the cluster, so
that is just when a draft's client has an `unknown` to settle. Without the copy, a run could follow a cancel.

**The cost.** A run with a bare id does nothing new. One with quotes claims one more key. So does a lookup or a cancel of an undecided id, which
therefore waits if either key's group is out.

**Checked** on a folder of `cab0d3a5` with seven ids in quotes. Retries, lookups and cancels by both releases' three SDKs, in frames and in HTTP, and retries by both
programs' `run`, ran nothing again. Nor did 300 new ids that each raced in three spellings. But a bare cancel said `cancelled` of a timer that waited
in quotes, which then ran. A lookup or a cancel is now made under the twin's name if only that is in use, and the outcome is copied afterwards.

**What is left.** A *run* or a `tx.schedule` under the bare spelling does not see what was stored with quotes, until a lookup or a cancel has found an outcome.
So a client that changes its spelling between tries can pay twice, as it could before. Ways to close that, none of them built:

| Way | Verdict |
|---|---|
| Each worker scans for names with quotes as it starts, and reads both keys unless it found none | Every start puts a page before every group's writes. One that starts while a group is out reads both keys until it is back. |
| Copy the outcomes in the background | The retries come in the first seconds, before it has ended. |
| A flag in the view, set by the upgrade and by a restore, and cleared once a sweep has copied them all | Exact, and free for other clusters. It takes a new meta request, and a restore that waits for every worker to heed the flag. |

[That was closed later](r2-35-old-ids-and-timers.md).

**Tests.** `scripts/quoted_ids.rs` in the engine.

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

**What is left.** A *run* under the bare spelling does not see an outcome that was stored with quotes, until a lookup or a cancel has.

**Tests.** `scripts/quoted_ids.rs` in the engine.

# One worker's fast clock ends a token at the others, and at that worker even once it is put right

**Open.** An independent check of operations, by a model, found it on `4ff888ae`. It breaks P16 and P333.

**How to see it.** Make a token that ends in an hour, and run with it at one worker of three until that worker holds the key. Put its clock two hours ahead.
The workers with right clocks refused 4 of 4 runs on that key. And 30 s after its clock was put right, the first worker still refused 4 of 4.

**The cause.** `Bearer::check` (`crates/protocol/src/access.rs`) applies the holder's `ended` to forwarded requests.
`Keyring::good_tokens` (`crates/net/src/access/keyring.rs`) makes its list again only when `next_end_ms` passes or the tokens change, so `ended` never shrinks.

**The proposed fix**, which nobody has tried. Apply `ended` only at the worker that took the request. Make the list again when the clock is before an end that is in `ended`.

`tools/promise-check/run known:token-ends-early` shows it, and is expected to fail.

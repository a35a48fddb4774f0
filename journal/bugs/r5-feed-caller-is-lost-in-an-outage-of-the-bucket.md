# The feed loses the name of a token that came and went during an outage of the archive

**Open.** An independent check of the connectors, by a model, found it on `4ff888ae`. It breaks P341.

**How to see it.** The bucket answers 503 for about 12 s. Meanwhile make a token, pay with it for 5 s, which is ten cuts, and revoke it. The archive then catches up with no gap.
The feed and the key's history give a bare hash as the caller of all five payments. [A token that lives between two cuts](../history.md) was known to have no name, but this one outlived ten.
By reading, the same goes for a token from a sign-on that ends during the outage.

**The cause.** `Writer` (`crates/worker/src/archive/cuts.rs`) calls `save_tokens` once as it writes the late cuts, so no stored list has the token.
By reading, the doubling search of `Archive::caller` can also step over the list that has it.

**The proposed fix**, which nobody has tried. Keep the names of ended tokens, by mark, until a cut after their end is written, and store them with the cuts.

`tools/promise-check/run known:caller-in-an-outage` shows it, and is expected to fail.

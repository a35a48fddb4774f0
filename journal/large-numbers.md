# Numbers that a double cannot hold

**The problem.** Workflows have JavaScript's numbers. An outside check sent `{"driver": 9007199254740993}`, and it
committed to `wallet:9007199254740992`. An imported 12345678901234567890 was rounded by the next `put`. And under an id,
`9007199254740993.0` had the fingerprint of its neighbour, so it was taken for a retry.

| Option | Why not |
|---|---|
| Give the workflow a `BigInt` | A field's type would depend on its value, and `cents + 1` would throw only for the rich. |
| Refuse only what does not round-trip | Half of all ids just above 2^53 would work, and arithmetic on them would still round. |
| Write large doubles with an exponent | It is honest about being a float, but a balance that overflows 2^53 would gain a cent in silence. |
| Refuse every fraction that is not in its shortest form | C's `%.17g` writes 0.1 as `0.10000000000000001`, and means the same double. |

**Chosen.** [One rule](../crates/protocol/src/number.rs): no integer beyond 2^53, and no digits that a double loses. It is
applied to arguments, to `tx.get`, to what a workflow writes or returns, and to `leaseflow import`.

The store and the `Import` operation still keep any JSON byte for byte. So a backup always restores, whatever wrote it, and
a counter is exact at any size. It is `tx.get` that guards them, with one pass over the value that allocates nothing
unless a number has an exponent or more than 15 characters.

**What it cannot see.** 2^53 + 1, computed in a workflow, is 2^53 before anything is written.

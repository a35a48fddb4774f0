# Ids from a counter in a variable replaced each other's records

**Found by** an independent check of packages, and was then left to a warning.

**How it showed.** Receipts under Snowflake ids, or under lodash's `uniqueId`, overwrote each other, and every run committed.

**Cause.** Every run starts from the state that the module had at load, so the counter gives each the same numbers.

**Fix.** A deploy fails for a generator of Snowflake's shape, and for a key that is only a `uniqueId`. A plain counter [was mended later](r3-6-plain-counter-repeats.md). [What packages expect](../what-packages-expect.md#counters) has the attempt to catch it as it runs, and why none can be right.

**Cost.** A harmless use of either shape needs `allowAtLoad`.

**Tests.** Those of `tests/runtime/repeats.rs`.

**Since.** Both shapes are gone, and [a rehearsal](../module-counters.md) finds these counters like any other.

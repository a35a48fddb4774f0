# Ids from a counter in a variable replaced each other's records

**Found by** an independent check of packages, and was then left to a warning.

**How it showed.** Receipts under Snowflake ids, or under lodash's `uniqueId`, overwrote each other, and every run committed.

**Cause.** Every run starts from the state that the module had at load, so the counter gives each the same numbers.

**Fix.** A run that would replace something unread under such a name ends with an exception. [What packages expect](../what-packages-expect.md#counters) has how a counter is told from a cache, and what is not seen.

**Cost.** About a fifth more time for an interpreted run that does little but call `tx`, and a rehearsal now and then. A workflow that has such a counter is not traced.

**Tests.** Those of `tests/runtime/repeats.rs`, and `an_id_from_a_counter_in_a_variable_replaces_nothing`.

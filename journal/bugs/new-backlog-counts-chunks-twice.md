# A long backlog was counted too high

## How it showed

`a_long_backlog_of_dead_letters_is_counted_until_it_is_discarded` failed once on a very crowded machine. With store nodes paused during a burst, the
gauge said 334 for 300 letters. The letters themselves were right. With 3,000 large events that were leased again and again, and no
fault, it climbed to 15,900, and 80 came twice in one delivery.

## Cause

The gauge adds up an index's pointers. A step that links a chunk again replaced its pointer, but could not see one that had spilled into a page. That
happened when a step timed out and was repeated, and with no fault at all, when a pointer spilled while a consumer was opening its chunk. Both pointers could then
be taken together, and one delivery had the same events twice.

## Fix

Only one pointer to a chunk counts its messages. One that replaces nothing counts none, unless its chunk is new. A tenure numbers its sorts, and an
index remembers the last that it has had from each, until an hour after that tenure has retired. A repeat is still linked, so a mistake in those numbers could
spoil the gauge, but never lose a chunk. Pointers to one chunk that are taken together are merged.

A first fix remembered only the names of the latest new chunks, and failed if another worker linked some between the two tries.

## After an outage

A link to a lost index may take effect though it times out. If it was then [parked](new-lost-group-stalls-queues.md), it came back under a new number, and counted again: on PostgreSQL the
gauge said 162 for 141 dead letters. And one from a list that was out of reach, while later sorts were linked, was taken for a repeat. An index had only one number for each tenure.

Now a link keeps its number and its list for good, and each list numbers its own sorts. Links come with the range of sorts that they are all that is left of, and an index remembers
those ranges for each list. They join into one when nothing is parked. An index keeps 256 for a list. It would have to come and go so often in one outage for the gauge to miss some.

`events_count_once_if_their_links_took_effect_and_were_parked_even_so` fails if parked links get new numbers. The two tests in `index.rs` that were
expected to fail now give the index what a list gives it: `chunks_that_were_parked_after_they_were_linked_and_had_spilled_count_once` and `a_chunk_from_a_list_that_was_out_of_reach_counts`.

## Test

`chunks_that_are_linked_again_after_they_have_spilled_count_once` in `crates/engine/src/layers/queues/index.rs` has the repeats.
`events_that_are_leased_from_a_long_queue_count_once` in `crates/engine/src/scripts/events.rs` counted too many without the fix.

## Cost

An index has about ten more bytes for each worker that posts to it. Links are parked in a key for each index, and not in one for all. The formats of the store, of PostgreSQL and between workers changed. Backups have neither indexes nor lists of links.

# 27. Key names that shared a hash passed the key limit, and one request to each worker stopped the cluster

## How it showed

A workflow wrote to 2,048 keys whose names, taken from its arguments, had one XXH3 hash. Its entry passed the store's 96 MiB,
and was sent again for ever. With most workers stalled like that, none was fenced, and nothing committed again.

## Cause

The limit counted hashes, and not names. And nothing compared a run's writes with what the store takes: the limits were
trusted to imply it. They did not for counters either. Clearing 1,024 escrows of each of 256 counters with long names takes 140 MiB,
and an import may replace four times as many.

## Fix

The limit compares names. A counter's escrows are bounded by bytes too, so that the largest merge or import fits.
And every run, whatever its kind, is measured with its before-images before it commits. One that is over 88 MiB has no effects,
and is told `too_large`, or `overloaded` if only an open snapshot makes it so. The largest legal workflow is 81 MiB.

The store's client still called a larger entry `Unavailable`, so any that got past that check would have been sent for ever. It now answers `TooLarge`, and the
worker ends its tenure, as in a crash. An entry just within the limit could also be refused once compression had lengthened it, or be taken and never read back,
since a page adds to it. The store's messages now have room for both.

## Test

`names_that_share_a_hash_are_as_many_keys` and `a_run_that_would_not_fit_in_an_entry_is_refused` in
`crates/engine/src/scripts/limits.rs`: both runs committed. `an_import_can_replace_any_counters_within_one_entry` in
`execute/tests.rs`: a name of 512 bytes got 1,024 escrows.
`an_entry_that_the_store_refuses_all_the_same_is_not_sent_again`, in `limits.rs`, and both tests in `crates/store/src/client/compression.rs` failed without that second fix.

## Cost

A counter whose name is over 23 bytes is split fewer than 1,024 ways: 521 at 100 bytes, and 143 at 512. Other workers send their work to its home.

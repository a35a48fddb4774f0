# A legal workflow was turned away during a backup

**Found** by an independent stress check. One that rewrote 255 values of 260 KB and 7,800 entries was `overloaded` for as long as an export was open.

**Cause.** An entry could take 96 MiB. That allowed for the before-images of 256 keys, and was set before collections, whose pages have before-images too.

**Fix.** From cluster version 24 an entry may take 224 MiB: 64 for old values, 16 for new ones, about 100 for 4,096 pages twice over, and 10 for the archive's edits. A run's own writes are limited as before.
Before-images cannot go in an entry of their own, since each after-image is a whole record.

**Cost.** The store's largest message grows with it, so a peer of a store node can make it buffer that much. Until an upgrade is finalized, such a workflow is still turned away.

**Test.** `a_workflow_that_fits_in_an_entry_still_does_with_the_most_before_images`.

# Watching absent keys filled the disk

**Found** as what [watches](../watches.md) had left open. A key with no value that two workers had watched kept a record until it was written.

**Cause.** Its record names the second worker as a sharer. Eviction handed the key to nobody with that name still in it, and the store drops no record that has one.

**Fix.** A holder that would evict such a key revokes its read leases instead. It is then let go like any key with no value. A worker that still watches it runs its query again, and becomes the holder.

**Cost.** One message to each sharer, and one more run of any watch that is left.

**Left.** A worker that ends while it holds such keys leaves their records, until each is next used. Those are at most the ones that it shared in its last ten minutes, or that were being watched.
The store could drop a record whose sharers are all retired, but that changes a rule of both stores, and was not built.

**Test.** `an_absent_key_that_two_have_watched_leaves_nothing_once_it_is_idle`.

# Abandoned batches barred every other import

**Found** by an independent check of [the bound on holds](r2-50-unconfirmed-batch-holds-others.md). A client left 140 large batches unconfirmed, with a timeout of ten minutes. Imports of other keys were refused meanwhile.

**Cause.** An overdue batch gave way to those who wanted its keys, but not to those who wanted its memory.

**Fix.** It also gives way while its flow is near its bound for requests, or has jobs queued for want of room for values.

**Cost.** A client that takes over 2 s to confirm may have to send a batch again then.

**Test.** `batches_whose_client_has_stopped_give_up_the_memory_that_others_need` and `and_so_do_those_that_have_fetched_large_values`.

# A store with a slow clock stalled, and right workers cut lives short

**Found by** an independent check of the core.

**How it showed.** Just after a stall of 8 s, keys got deadlines that had already passed, and expired ones were spent.

**Cause.** With the store's clock behind, the upper bound rests on the workers' median. That is behind by any stall: the logical clock leaves the stall out, and requests that waited through it bring an old time.

**Fix.** A worker's own clock is overruled only by the store and the median together. And an upper bound that rests on the workers alone falls only once they have put it lower for 1.5 s of the logical clock.
Counting their times on by the store's wall clock was rejected, since it does nothing for the requests that waited.

**Cost.** If the fast one of two workers is put right, doubt lasts 1.5 s longer. A worker that started fast is not overruled while the store's clock is wrong too.

**Test.** `a_slow_store_that_stalls_cuts_no_life_short_and_shows_no_key_late`

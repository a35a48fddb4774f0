# After an outage, a listing waited 10 s though no key had a deadline

**Found by** an independent check of the fixes about time.

**How it showed.** While one of two workers stayed down and keys were being added, listings took up to 10 s, or timed out.

**Cause.** A listing [waits if a key turns on the time](r2-new-export-has-expired-keys-after-a-move.md). It told that by comparing two reads, which any write between them also made differ.

**Fix.** It reads the records of the keys that the second read lacks, and waits only if one has such a deadline.

**Cost.** One more read, only while the time is in doubt.

**Test.** `a_listing_waits_only_for_a_key_whose_deadline_is_in_doubt`.

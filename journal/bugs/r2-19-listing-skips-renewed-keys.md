# A listing left out keys whose deadlines had been put off

**Found by** an independent check of clients' records, with no fault.

**How it showed.** A workflow renewed 50 keys just before their deadline, between two pages of a listing. The later pages lacked about half of them, and so did `keys` and `each`.

**Cause.** Only the first page had the journals written back, but each page judged deadlines by the time at which it was asked for. The record still had the old deadline.

**Fix.** A key is left out only for a deadline that had passed before a write-back began. A worker remembers that time for its last one. A later page is read by that time and by the present one.
If the two differ, the journals are written back and the page is read again. The first page now takes its time before its write-back, too.

Carrying the first page's time in `next` would have been cheaper. But `next` is a key's name, which callers may also make up, and a listing that is resumed a day later would then show a day's expired keys.

**Cost.** A later page reads its names twice. One in which a key has newly expired also waits for a write-back, as a first page does.

**Test.** `a_later_page_has_a_key_whose_deadline_was_put_off_only_in_a_journal`

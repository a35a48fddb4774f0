# With every clock right, an export had a key that had expired long before

**Found by** the test that starts a stored primary and standby at other ports.

**How it showed.** It failed in 5 runs of 8.

**Cause.** The workers at the old addresses still counted for 10 s, and had missed the outage. So they held the lower bound back, and an export went by that.

**Fix.** A listing or an export that meets a key which turns on such workers waits until they are heard or count no more.
Waiting in every case was rejected, since a call's default timeout is just as long. So was letting two new workers outvote the old, since they may share a machine with the store.

**Cost.** Such a call takes up to 10 s longer. An export in shares waits whatever its keys, since they all go by one time.

**Test.** `exports_wait_out_the_word_of_a_worker_that_is_heard_no_more` and `a_primary_and_a_standby_of_d617ce4c_go_on_with_their_archive`

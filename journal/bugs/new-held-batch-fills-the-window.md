# Jobs behind a held batch filled the window

**Found** by the simulator, as a lack of progress in seed 357, after a change to the cache had moved its timing.

A batch of an import keeps its keys until its client confirms it, or until its timeout if that client has gone. The batch itself gave up its place in
admission's window. But the jobs behind it had all their keys, so they counted as ready, were never taken for stragglers, and kept theirs.
In that seed the window was four jobs, and requests for other keys stood in its queue for five to eight seconds, again and again.

**The fix.** A ready job that waits for a key of a held batch is excused, as a straggler is. The script
`jobs_that_wait_behind_a_held_batch_leave_the_window_to_others` failed without that.

A job that waits only behind such a job, on another key, was [excused later](r2-50-unconfirmed-batch-holds-others.md).

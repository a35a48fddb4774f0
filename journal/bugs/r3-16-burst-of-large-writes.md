# A burst of large writes took gigabytes

**How it showed.** An independent check sent 300 runs at once, each of which wrote 60 values of 260 KB. A worker with a cache of 64 MiB peaked at 3.5 GiB. Its journal had 967 MiB to write back, against a bound of 32.

**Cause.** The bound stopped only the start of jobs. These had all started before the first had run, and a job that had started ran whenever the journal took appends.

**Options.** Charging a flow for what it usually writes misses a first burst. Holding started jobs at the same bound as new ones would stall ordinary jobs that already have their keys, whenever the bound is touched. Neither was built.

**Fix.** The [scheduler](../../crates/engine/src/scheduler/dispatch.rs) runs nothing while twice the bound is not written back. That cannot deadlock: write-back needs no job, and is sent at once when the bound is passed.

What waits for a stuck group is excused from the bound, so that other work goes on. That would have let the rest of the burst through after two seconds. So once stuck groups lack a whole bound's worth, a started job that needs one is routed again, and is answered `unavailable` as a new one is.

**Tests.** The two `a_burst_of_large_writes_` scripts in `write_back.rs`. They catch `started-jobs-outrun-the-write-back` and `started-jobs-pile-onto-a-stuck-group`.

**Cost.** One comparison for each poll of the scheduler, and one for each batch.

## What is left

[Recovery](../../crates/engine/src/recovery/redo.rs) still holds the newest value of every key in a journal before it writes any back. The journal is now far shorter, but it also has whatever the archive has yet to take. Writing back page by page is not enough, since one group that is out must not stop the reading for the others.

## What real processes showed

The fix is only a part. One run of the original trigger, on a very busy machine, peaked at 2,068 MiB, from 3,537, with 417 MiB to write back, from 967.
Of the 300 runs, 71 committed and 229 timed out. The scripts have no executors and no append in flight for long, so the likely cause is that runs which are
executing, or whose entries are not yet durable, count for nothing until then. That was not traced.

Jobs are now [charged for what they will write](../room.md), so only a few such runs start at once. The same trigger then peaked at 612 MiB, with up to 45 MiB to write back.
180 runs committed, 120 were answered `overloaded`, and none timed out. The script is `a_burst_of_wide_writes_runs_a_few_at_a_time_however_many_executors_are_idle`.

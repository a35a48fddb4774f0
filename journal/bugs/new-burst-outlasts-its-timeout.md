# Requests that had started timed out behind a saturated journal

## How it showed

In a script, 1,000 requests that each write 64 KiB came at once to a worker that could append 20 Mbit/s. Of those, 400 committed, 113 were answered `overloaded`, and 487 timed out as `unknown`.
On real processes, with 20 Mbit/s for all that was sent to the store nodes, 234 to 944 of such a burst timed out, and the worker took up to two minutes to catch up.

About one simulator seed in 30,000 failed on progress, such as 20270125144 and 20270102120148. So did 18 of 360 runs of six such seeds' clusters with other workloads and faults.
Each has a worker with one append in flight, and entries of under 30 bytes. No flag sets either.

## Cause

A burst starts before its pace is known, and [only a job that was still queued](t07-a-long-burst-times-out-with-no-fault.md) was refused for being late. None started while the journal was behind, but that was
measured in entries and bytes, and those that had started still ran. So 41 MB waited for a link that carries 25 MB in a request's time. A job that is in the journal cannot be refused, since it may commit.

With tiny entries, each handoff also took an entry and a round trip of its own, however many were waiting.

## Fix

The journal has a congestion window: 1 MiB, and what has become durable in about the last second. While that is full, or the journal is congested, no job starts or runs. The executors share its room.
A job that has not run is then refused as `overloaded` if it has a quarter of its time left, or less than twice what the oldest entry has waited. A journal that makes no progress is a stall, and is waited out as before.

Two rules keep the round trips few. With half of the window in use, entries fill before they leave. In a congested journal none closes at under 16 KiB.

The script now commits 401 and refuses 599. On real processes the worker is back in a few seconds. All 360 runs pass, and the simulator's checks are as they were.

That brought three bugs of its own, each a needless `overloaded`:

- A stall counted as lag. After the store had been paused for 4 s, 120 of 150 large writes were refused just as it came back. Now it does not count.
- A job whose key had been slow to come was refused while it waited for an executor, though the journal had room. It now runs, as it used to.
- Idle keys were let go until the journal was congested, and their values kept the window full. They now wait for room too.

Each executor also ran a job when there was any room, and what that writes is not known until it has run. With 16 threads and links of 100 Mbit/s, 3 to 9 of 40 commits of 3.6 MB timed out behind each other.
Now a large part that comes back to a full journal is parked. Those commit in turn as room is made, before any more jobs run. One whose jobs have become too late is thrown away, and they are refused.
No job that has its answer is run again for this, and one that took a quarter of its time to run is never parked, so none starves. None of the 40 now times out.

## What is left

The window goes by the past, and what is in the journal cannot be refused when the link then slows. No window can prevent that: a link may slow by any factor, and what has been sent may commit, so `unknown` is the only true answer.
We tried a window of a quarter of a second. The script whose link slows twentyfold then passed, but on a steady slow link only 260 of the burst committed, where 401 had. So it was taken out again. With 20 Mbit/s for all store nodes together, write-backs take much of the link, and the store replaces leaders that seem slow. In half of such bursts, 11 to 29 of the 1,000 still timed out.
Now and then no append moves for a whole lease. The worker is then fenced as stalled, and answers `unavailable`, as `unknown` if the request had run.

## Test

In `crates/engine/src/scripts/overload.rs`, these failed without the fix: `a_burst_that_is_too_large_for_the_link_to_the_store_is_refused_and_does_not_time_out`,
`a_link_of_any_speed_is_kept_busy_by_a_burst_and_what_is_refused_has_no_effects` and `handoffs_share_entries_in_a_congested_journal_however_small_those_are_meant_to_be`.
The simulator's tests run the two seeds, but later changes have taken them another way, and they pass without the fix.
`clusters_with_one_tiny_append_in_flight_make_progress` gives each one's cluster twelve other workloads. Without the journal's window, six of those fail.

For the three later bugs, these failed: `a_stall_that_is_over_is_not_taken_for_a_slow_link`, `a_job_whose_key_was_slow_to_come_waits_for_an_executor_and_is_not_refused` and
`idle_keys_wait_for_room_in_the_journal_and_do_not_keep_jobs_from_it`.

`large_commits_that_run_side_by_side_do_not_time_out_behind_each_other` failed without parking. `a_burst_does_not_time_out_when_its_link_slows_down` is expected to fail.

The simulator's 400 usual seeds park about 1,000 parts and throw about 30 away, but they all passed when those kept their writes. So `crates/engine/src/scripts/parking.rs` guards that,
and two bugs are planted there. A scratch build that parked and threw away parts at random passed 1,200 seeds, and failed at once with either bug.

## Cost

A burst of large writes takes a few round trips to reach its full pace, and the last of its time is not used. On that real link 184 committed within their 10 s, where 593 had before.
Behind a full journal a job that is ready, and not only one that is queued, may be refused when it is late.
With parking, 12 or 13 of those 40 commit in time, where 18 had. On a fast link all do, and no later than before.

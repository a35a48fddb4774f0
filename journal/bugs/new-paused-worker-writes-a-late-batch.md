# A worker that was paused wrote a batch of an import that had failed, and undid confirmed payments

## How it showed

A worker was paused for 0.6 s, which is less than its lease, during an import with `--timeout-ms 300`. The import failed, and 20 writes to its keys
were acknowledged by another worker. When the first went on, it put the imported values back. That happened in 5 tries of 20.

## Cause

[The fix of 06](06-late-import-batch.md) counted a batch's time up to when its frame was read. The engine then gave it all that was left, counted from
when the engine got it. Checking a mebibyte of JSON lies in between, and so does any pause then.

Reading for more of the kind found another. A job that is running is not timed out. If its run then turned out to need more keys, such as a split counter's
escrows, it had until the next review to gather them and run again. Adds that those escrows had acknowledged since the import ended were lost.

And a suspended machine's clock may stand still. With that emulated, a batch that the network delivered after the worker had woken seemed to be in time, in 3 tries of 3.
After a suspension of 0.65 s, which costs no tenure, it undid a payment in 5 of 5.

## Fix

A batch's time counts from the one instant at which its frame was read, and what it has waited since is taken off as the engine gets it.
One that comes back unfinished from a run after its deadline times out at once. The steps of a restore are such batches too.

A suspension costs a worker its tenure. So a batch is too late if its connection was opened in another tenure, or if it was read in one.

A short one does not, and no clock shows it. So an import that ends with a batch unanswered begins a new epoch, on a new connection. That needs no clock.

One that is killed cannot, nor does the Rust client's `import`. So a batch also has a deadline by the store's wall clock. A store's clock that jumps ahead only closes the connection,
and the batch is sent again. One that jumps back leaves the worker's to decide. At first both readings came too far from the moments that they stood for, and a suspension could fall between:

- **The origin.** A worker reads the store's clock every 2 s, and dates a connection from what it knew *before* it answered the upgrade. A suspension can only make that too early.
  Later readings move it back, and never forward. If it is so early that a batch loses half of its time, the connection is closed, and the next has a new origin.
- **The verdict.** A batch is judged by a reading that is asked for once its executor has been given its keys. Nothing can read or write them from then until it has run, however long that takes.
  With no reading it is not written. It asks once before it takes any keys too, so that it takes none while the meta group is out.
  It waits for the verdict for twice as long as that took, and half a second. So a first reading that was slow is taken again. Otherwise a second outage held its keys and an executor for twice the length of the first.

## Test

`a_batch_whose_time_ran_out_on_its_way_to_the_engine_is_not_written`, in `crates/worker/src/worker.rs`: without the fix it committed.
`a_batch_whose_time_ran_out_during_its_run_does_not_go_on_to_gather_escrows`, in `crates/engine/src/scripts/counters.rs`: the counter was 7.
`nor_is_a_batch_that_was_read_in_an_earlier_tenure` is beside the first, and `a_batch_from_before_its_workers_tenure_is_too_late_whatever_its_clock_says` is in
`crates/cli/tests/end_to_end/transfer.rs`. Both batches committed. So did that of `an_import_that_ends_fences_off_the_batches_that_were_not_answered`, beside the last,
and that of `a_batch_that_is_late_by_the_stores_clock_alone_is_not_written`, in `crates/worker/tests/worker/batch.rs`,
and that of `a_batch_gains_no_time_while_the_stores_reading_is_on_its_way`, beside it.
There too are `no_batch_is_written_late_though_its_worker_was_suspended_while_it_waited_for_keys`, `no_batch_is_written_late_though_its_worker_was_suspended_as_its_connection_opened`
and `a_batch_that_has_its_keys_lets_them_go_unwritten_if_the_stores_clock_cannot_be_read`, whose batches all committed, and `an_origin_that_is_far_out_does_not_shorten_every_later_batch`
and `it_keeps_them_no_longer_for_having_waited_through_an_outage`.
With real processes, a killed import's held batch undid a payment after a suspension of 0.9 s in 5 tries of 5, and in none of 5 with the store's clock.

## Cost

After a worker begins a new tenure, the first batch on each older connection closes it, and is sent again. Other calls on that connection are then `unknown`.
An import that fails with a batch unanswered makes one more transaction, and may take one more timeout to end. Other imports that are running send a batch again.
Each batch waits for two more round trips to the meta group, and so for that group if it is out. It can lose both from its timeout, and is sent again if it runs out of time.
During the second it holds its keys and an executor, so other work at that worker may wait too. If the meta group fails just then, each batch that was gathering holds them for half a second and two round trips.
On one crowded machine, with a token, an import of a million keys took 7.6 s in place of 4.1 s, and a run beside it 27 ms in place of 15. Those are medians of three, and include the check of the token.
With one thread and the store 450 ms away, 40,000 keys took 21 s before, and were not done after 40 s. There, 16,000 took 30 s. A batch waits for a third reading if a round trip takes over half a second.
Each worker makes one more call to the meta group every 2 s, and one for each connection of the Rust client, for which no other call waits.

## What is left

All of this was later replaced by [confirming batches](../confirmed-batches.md), which shows the last paragraph to be wrong.

An import that is killed, or that reaches no worker as it ends, cannot begin an epoch. The second says so. Only clocks then keep its batches out, as they do those of the Rust
client's `import`. A restore's late step is less harm: it overwrites no key.

In the same tenure, a batch can still be late if the store's clock stood still too, or went back by as much. The cluster then gets the same bytes at the same readings of its clocks as if they were in time, so no fix is possible.
To ask the client whether it is still there is no help, since its answer can be held up as the batch was.
The test is `no_batch_of_a_killed_import_is_written_late_though_a_clock_stood_still`, in `crates/cli/tests/end_to_end/transfer.rs`.

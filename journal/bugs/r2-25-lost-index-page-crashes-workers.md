# After a shard was restored, every worker crashed on its timers

## How it showed

An independent check of the layers restored a shard that held pages of the timers' index. Each worker that looked for due timers panicked, at every restart. It also saw timers that were set again, committed and never ran.

## Cause

A step asserted that a page exists while its pointer does. So did one on parked links. With those assertions gone, the chunks behind a lost page would have waited for ever, as would an outbox that the registry had lost. And an id's placeholder could outlast its message, so that setting the timer again counted as a repeat.

## Fix

A lost page is empty. Once in each incarnation the sweeper scans for outboxes and chunks that nothing leads to, and links them. A placeholder has the salt that it was posted under, and a repeat under another posts a spare message. [The design](../half-transactions.md) has the reasons.

The scan reads the backlog once after each PostgreSQL failover, and nothing waits for it. It and spares need cluster version 23. The backlog's gauge does not count messages that were linked again, and counts a timer and its spare as two.

## Test

`every_message_that_is_left_is_delivered_and_so_is_every_later_one` and `a_timer_that_is_set_again_runs_once_at_its_time_whether_or_not_it_was_lost`, in `crates/engine/src/scripts/going_back.rs`.

# A restore to a time within an outage gave an older state

**Who found it.** An independent check of the known issues, on real processes. It is [a wider form of an earlier find](r4-gap-begins-too-late.md).

**How it showed.** The bucket was out for 20 s, and the store stalled for 1.5 s as that began. A restore to 17 s into the outage exited with 0, and lacked 280 of 298 payments. There was no gap. With a gap, its start was as late.

**The cause.** A cut had one date, which meant both "nothing in it is later" and "all that is earlier is in it". A late segment put the date off, which kept only the first meaning.
Reading found a second trigger, with no bucket in it. While only the meta group stalls, workers commit in the next tick, and the tick before that is dated at the end of the stall.

**The fix.** A cut also has the time until which it is whole. [The design](../two-times-of-a-cut.md) has the options. One function, `check_stands_for`, refuses a time for a restore, `get --at`, a history and the feed.
Gaps, `latestMs`, a standby's lag and `promote` go by the earlier time. A `resolved` line has it as `wholeUntil`, and a mirror records that.
The keeper also notes each cut at which the clock went back, so the search for two cuts with one date no longer overlooks a short excursion. Archives that an earlier release wrote have no such notes.

**What it cost.** About 12 bytes in each cut, and a map in the meta state. Nothing on the path of a commit. Some times can be restored only by cursor. A cut from before version 27 takes two or three more reads to date.

**Tests.** `a_time_between_the_two_times_of_a_cut_is_refused_with_a_cursor_for_each_side`, `a_timeline_that_ends_among_cuts_that_were_put_off_ends_where_it_is_whole`, `a_cut_in_which_the_store_stalled_is_whole_only_until_the_stall`,
`a_gap_begins_there_though_a_late_segment_put_its_last_cuts_date_off` and `a_clock_that_left_for_a_moment_and_came_back_puts_the_dates_that_it_gave_in_doubt`.
`a_later_base_that_is_dated_behind_does_not_pass_for_an_earlier_time` gained two cuts: a last cut whose date leaps by 50 s looks just like a stall, and is now refused.

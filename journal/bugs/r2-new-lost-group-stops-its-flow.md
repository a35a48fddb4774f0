# Requests that waited for a lost group stopped the rest of their flow

**Found** by an independent check of the [charges for fetched values](r2-42-wide-reads-pass-every-bound.md), which caused it. With accounts of 30 KB and 150 requests a second for lost groups, 234 of 400 payments on healthy groups were refused.

**Cause.** A job that could not get its keys left the window, but its flow stayed charged for it until it timed out.

**Fix.** Such a job is *stranded*, and is charged to an allowance of 128 MiB instead. That is one which awaits a key of a lost group, or has gathered for 500 ms while the store is behind with none of its keys, so that it must be waiting for a holder.
Once the allowance is full, those that need a lost group are answered `unavailable`. The others stay charged to their flows.

- Charging them nothing would lose the bound. They pin their other keys' values, and all the rest come at once when the group is back.
- Stranding every late job would send more claims to a store that is only slow.

**Cost.** Up to 128 MiB more in an outage, and early refusals beyond that. Nothing on the path of a commit: it is decided in the periodic review.

**Left.** A group counts as lost after 2 s. Until then, a flow that awaits over 16 MiB from it starts nothing more. [Room](../room.md) has since ended that, and replaced stranding.

**Test.** `jobs_that_wait_for_a_lost_group_are_bounded_and_hold_up_no_others_of_their_flow` and `jobs_that_wait_for_a_paused_worker_hold_up_no_others_of_their_flow`.

# A far leader gave up writes on an operator's old word

**Found by** the store's simulation, when another change shifted its timing.

**How it showed.** An operator gave up on a node while its group had a leader, which should have no lasting effect. After a later fault, that leader gave up the node's acknowledged writes.

**Cause.** The word is forgotten when a check, ten times a second, finds a leader in touch. A leader's last answer had to be under 200 ms old. With round trips of 150 ms, and checks in step with heartbeats, it never was.

**Fix.** It may be older by the time between checks, as a follower's may.

**Cost.** A leader that is cut off counts as having one for 100 ms longer.

**Test.** `a_leader_that_is_150_ms_away_forgets_whom_an_operator_gave_up_on` failed without it. Whether it does depends on the phase of the two timers.

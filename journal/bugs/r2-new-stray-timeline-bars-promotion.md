# A copy's timeline with no base held up a promotion

**Found by** an independent check of the operator's tools.

**How it showed.** A copy from before `upgrade finalize` ran for some seconds. The latest time could then not be restored, and a planned promotion never ended.

**Cause.** Such a copy writes before it has seen the head. The audit passed only later timelines that had a base.

**Fix.** The audit passes any later timeline, and disowns one whose writer heeded no head.

**Cost.** Two more listings in each round.

**Test.** `a_later_timeline_with_no_base_does_not_stay_in_the_way_of_a_restore`.

# A counter committed in silence beside a large page

**Found** by an independent check of [the rule for a module's state](../module-state.md), before its release.

**How it showed.** A run read a page of 1,000 entries with 70 numbers each, and then named an invoice by a counter of its module. Every order committed `invoice:1`, even in a stored deployment that the previous release aborted.

**Cause.** The [budget for parsing a rehearsal's effects](r5-8-rehearsal-takes-gigabytes.md) also applied to the pages that it reads, so a large one was taken for empty. The repeat never reached the counter, and was trusted to show that own code had changed nothing.

**Fix.** A page is split into entries whose values stay text, with no budget. A repeat clears own code only if it ends as the run did and changes every word that the run changed. Otherwise own variables are checked without it.

**Cost.** A run whose repeat goes another way is repeated once more. Its objects are still left to the rehearsals.

**Tests.** `a_counter_is_found_beside_a_page_too_large_to_parse` and `a_repeat_that_goes_another_way_hides_no_variable`.

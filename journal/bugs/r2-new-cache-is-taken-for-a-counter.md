# A memoized read was taken for a counter

**Found by** an independent check of the language's fixes, before their release.

**How it showed.** Sound payments were aborted, also those of a stored deployment. And a true counter beside a memo, a caught error or a random part was missed.

**Cause.** A rehearsal compared the calls of two turns by position, and the second turn made one fewer.

**Fix.** Rehearsals are gone, and no run is failed for its names. [What packages expect](../what-packages-expect.md#counters) says why they could not be mended, and what a deploy checks.

**Cost.** A plain counter is not noticed. Interpreted runs no longer pay for writing down their calls.

**Tests.** `a_run_may_count_on_starting_afresh`.

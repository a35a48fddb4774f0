# `localeCompare` on a long name ran for minutes

**Found by** an independent check of the runtime.

**How it showed.** A name of 300,000 combining marks held a thread far past its CPU limit, and four requests stopped a cluster.

**Cause.** A run is stopped by revoking its heap, which the collator never touches, and it takes squared time on some texts.

**Fix.** We first only refused long runs of marks and digits. Trying other letters showed that a row of any that can begin a contraction is squared too, such as a Thai vowel, or `c` in Hungarian. So texts over 1 KiB are compared by their sort keys, whose writing stops when the run's time is up. Marks and digits are gathered before anything is written, so their refusal stays.

**Cost.** Long texts are read to their ends, unless their first 200 letters or so decide.

**Tests.** `a_comparison_that_takes_squared_time_is_stopped_at_the_cpu_limit` and `what_cannot_be_obeyed_throws_and_says_what_works`.

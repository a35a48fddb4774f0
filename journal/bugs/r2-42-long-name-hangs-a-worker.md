# `localeCompare` on a long name ran for minutes

**Found by** an independent check of the runtime.

**How it showed.** A name of 300,000 combining marks held a thread far past its CPU limit, and four requests stopped a cluster.

**Cause.** A run is stopped by revoking its heap, which the collator never touches, and it takes squared time on some texts.

**Fix.** We first only refused long runs of marks and digits. Trying other letters showed that a row of any that can begin a contraction is squared too, such as a Thai vowel, or `c` in Hungarian. So texts over 1 KiB are compared by their sort keys, whose writing stops when the run's time is up. Marks and digits are gathered before anything is written, so their refusal stays.

**Cost.** Long texts are read to their ends, unless their first 200 letters or so decide.

**Tests.** `comparisons_that_could_take_squared_time_are_stopped_at_the_cpu_limit` and `what_cannot_be_obeyed_throws_and_says_what_works`.

The first test once made one comparison, and expected it to pass the limit. Since the fix that takes about 100 ms, so it failed on a faster machine. It now repeats the comparison without end, on the same texts and with the same bound of 2 s.
The other tests that expect the CPU limit loop for ever, measure the machine first, or have billions of steps to take. The nearest is `a_hint_is_given_up_if_its_arguments_are_slow_to_parse`, which needs 1 MiB of the densest JSON to take over one tick of 10 ms.

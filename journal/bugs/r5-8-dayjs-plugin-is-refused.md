# A plugin of dayjs could not be deployed

**Found** by an independent check of the core.

**How it showed.** `dayjs.extend(duration)` failed the deploy for reading the clock, even with `allowAtLoad("dayjs")`. The error advised allowing the user's own file, which also turned the check for counters off.

**Cause.** A read was blamed only on the file whose top level was running.

**Fix.** A package's allowance also covers reads of the clock by its own code. Draws are blamed as before. To allow a file's clock no longer allows [its state](../module-state.md).

**Cost.** With dayjs allowed, `const START = dayjs()` deploys too, and is time 0. Both stacks end in the same function, so we found no rule that tells them apart.

**Test.** `a_packages_allowance_covers_its_own_reads_of_the_clock`.

# A plain counter gave every run the same id

**Found by** an independent check of packages, and seen again on real processes. Three receipts left one key, from `++last` and from a class's `++this.n`.

**Cause.** Every run starts from the state that the module had at load. Only two shapes of counter failed the deploy.

| Option | Verdict |
|---|---|
| Check runs | [Tried and removed](../what-packages-expect.md#counters): a false alarm aborts a payment. |
| Refuse every `+ 1` on what is no local | It misses `+= step`, a `Map` of counts and a generator. Widened to any step, it refuses every class with `this.cents += n`. |
| The same in packages | It refused zod. |
| **Follow what lasts, in the project's own files** | Chosen |

**Fix.** [`compile/counters`](../../crates/runtime/src/compile/counters/mod.rs) asks two things of each write in a function. Is the new value computed from the same place? And does a module's variable reach that place, through an alias, a parameter, a closure of a function that is called at load, or an instance that is kept? If both hold, the deploy fails. A collection that is grown and measured, or drawn from, and a lasting iterator count too.

**Cost.** One `allowAtLoad` for a harmless counter, such as a count of cache hits, or one that a named closure steps only at load. Nothing at run time. In the repository only tests were refused: those that count on purpose, and one generator of test data. No example or recipe was.

**Left.** It goes by syntax and by names. A counter that only `eval`, a proxy or a package steps is not seen.

**Tests.** `a_counter_that_outlives_its_function_fails_the_deploy` has some sixty shapes, and shows for each that three runs leave one key once it is allowed. Also `a_cache_or_a_count_within_a_run_is_deployed` and `a_counter_is_followed_across_files_and_spared_in_a_package`.

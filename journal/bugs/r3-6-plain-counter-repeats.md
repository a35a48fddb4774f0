# A plain counter gave every run the same id

**Found by** an independent check of packages, and seen again on real processes. Three receipts left one key, from `++last` and from a class's `++this.n`.

**Cause.** Every run starts from the state that the module had at load. Only two shapes of counter failed the deploy.

| Option | Verdict |
|---|---|
| Check runs | [Tried and removed](../what-packages-expect.md#counters): a false alarm aborts a payment. |
| Refuse every `+ 1` on what is no local | It misses `+= step`, a `Map` of counts and a generator. Widened to any step, it refuses every class with `this.cents += n`. |
| The same in packages | It refused zod. |
| **Follow what lasts, in the project's own files** | Chosen |

**Fix.** `compile/counters` asked two things of each write in a function. Is the new value computed from the same place? And does a module's variable reach that place, through an alias, a parameter, a closure of a function that is called at load, or an instance that is kept? If both hold, the deploy fails. A collection that is grown and measured, or drawn from, and a lasting iterator count too.

**Cost.** One `allowAtLoad` for a harmless counter, such as a count of cache hits, or one that a named closure steps only at load. Nothing at run time. In the repository only tests were refused: those that count on purpose, and one generator of test data. No example or recipe was.

**Left.** It goes by syntax and by names. A counter that only `eval`, a proxy or a package steps is not seen.

**Tests.** `a_counter_that_outlives_its_function_fails_the_deploy` has some sixty shapes, and shows for each that three runs leave one key once it is allowed. Also `a_cache_or_a_count_within_a_run_is_deployed` and `a_counter_is_followed_across_files_and_spared_in_a_package`.

**A regression.** An independent check found correct programs refused. Any method named `get` or `find` was taken to give what its object holds, so `wallets.get(tx, id).cents += 5` was a counter. Now a call is a collection's read only if it has at most one argument, and that is not `tx`. Any other is judged by what functions of its name return. `set(tx, value)` is no longer taken for a map's, nor `Object.values(T).pop()` for a draw from `T`.

**Open: false alarms.** A kept class keeps every class that its methods mention, so a service's local `new Ledger()` is refused. So are a `pop` from a variable that holds `Object.values(T)`, and a change to the result of an own `get(t)`. The remedy, `allowAtLoad`, also lets `Math.random()` at load through. `what_a_lasting_service_makes_or_reads_for_one_run_is_no_counter` is expected to fail.

**Open: misses.** `used.at(-1) + 1` or `Math.max(...used) + 1` before a `push`, `used = [...used, 1]` with its length, and `++state().n` behind a lazy getter all deploy. No value is followed into `push`, a spread is not taken for growth, and a closure's result is not followed out of its factory. `a_counter_in_a_list_or_behind_a_lazy_getter_fails_the_deploy` is expected to fail.

**Since.** The finder is deleted, with both of those faults. [A rehearsal of the run](../module-counters.md) replaces it, and that entry has the present tests.

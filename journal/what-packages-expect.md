# What packages expect

Packages gave wrong answers in silence. `bson-objectid` and a top-level `new Chance()` seeded themselves at load, so every run made the same id, and receipts overwrote each other. zod and Valibot caught the `ReferenceError` for `URL`, and called every URL invalid.

## Seeds at load

| Option | Verdict |
|---|---|
| Seed each sandbox differently | Ids still repeat within one, since each call starts from the snapshot. |
| Run the top level for each call | 80 ms for zod. |
| Refuse only if a second load with other draws leaves another heap | It would excuse harmless draws with no list. Not built: heaps hold addresses and freed garbage, and a draw that is kept as one bit passes half the time. |
| **Refuse any draw or reading of the clock, unless it is allowed** | Chosen. |

The allowance is a call in the code and not a flag, for the reason that limits are: `deploy`, `dev` and the testbed then agree. It names a package or a file, so that allowing one does not allow the next that is installed. The blame goes to the file whose top level is running, so `const id = nanoid()` is the user's and not nanoid's.

The clock was nearly left out, since it was documented as 0. But a generator seeded from it repeats just the same, and no program wants 1970.

Of about 70 packages tried, the check stopped four that it should (`bson`, `bson-objectid`, `chance` at the top level, and cuid2 2, whose counter and fingerprint are seeded) and three that it should not: `bignumber.js` tests how many bits `Math.random` has, `core-js` names symbols, and `lodash` times how often it wraps a function. They are under many others, cuid2 3 among them, so they are listed as harmless.

An independent check of about 110 packages found two more that are harmless, `immutable` and `redux`. It left `mathjs` and `jsbn` stopped, since each seeds a generator from the clock. No other read the clock at load, nor did fixed dates in `moment`, `dayjs` or `date-fns`.

**Warming could seed too.** A schema with `.default(createId)` was tried on `{}` at load, which started the generator, and the snapshot kept it. To throw from the draw would leave a pool half made. So the trials that drew are noted, and the bundle is loaded again without them, and a third time with no warming if others then draw.

## Counters

[Rehearsals have since come back](module-counters.md), in a form that replaces the checks at deploy below.

`@sapphire/snowflake` repeats within a millisecond, and lodash's `uniqueId` always does, so records replaced each other.

| Option | Verdict |
|---|---|
| Fail a run that changes a number of its module | Every cache with a size does. |
| Carry counters over | Each thread would count by itself, and a rerun would touch other keys. |
| Rehearse some runs twice with no rollback between, and fail one that replaces, unread, a name that changed | Built, and removed: see below. |
| Refuse a function that steps a counter and compares the time with the last | A daily limit does just that. |
| **Fail the deploy for two shapes that say what their author meant** | Chosen. One is a function that packs the time and its own lasting counter into a BigInt. The other is a key of only `uniqueId` and fixed text. |

**Why rehearsals went.** They compared calls by position, so a memoized read, which the second turn skips, looked like a counter, and 49 sound payments in 50 were aborted. Comparing by name would have mended that, but not the rest. `rank:${++place}` and `order:7:line:${++line}`, written again on purpose, make the very calls that `receipt:${++last}` does by mistake, and the manual promises that each run starts afresh. So no check of a run can be free of false alarms, and each one aborts a payment of a stored deployment and uses up its id. Writing the calls down also cost a short interpreted run a fifth more time.

A false alarm at deploy costs one line of `allowAtLoad`, and stored deployments never meet it. One is known: a package of Snowflake ids that is used only to take ids apart. In a package, a plain counter, and a Snowflake that multiplies or joins strings, still repeat in silence. In the project's own files [they fail the deploy](bugs/r3-6-plain-counter-repeats.md).

## `crypto`

The request's seed is not enough for a key: it has 64 bits, and the id of a timer shows it. A cluster-wide secret would need storing.

We first took a secret of the process, in the belief that a request keeps its seed only within one. It does not: a forwarded job carries its seed, so `keys` drew one value at the first worker and `run` another at the second. A key that was named after it was always missed, and the promise about reruns was false. Now each request has 16 random bytes of its own, which go with it and are never stored. The testbed's are zeros. With three workers and a hot key, 114 of 180 requests drew two values before, and none after.

## The other globals

| For | Taken | Not taken |
|---|---|---|
| `URL` | The `url` crate, which the program already linked | `whatwg-url` is 400 KB of JavaScript for every sandbox to parse. Ada is Node's own, but C++ on users' input. |
| UTF-8 | Rust's library, 64 KiB at a time | Other encodings, which throw |
| `structuredClone` | A short script | QuickJS's serializer refuses getters and errors, and fills holes. |

Of 20,000 generated http URLs, 91 differed from Node 20. Those looked at were `^` in a path, which is now escaped, and malformed `xn--` labels, which are now refused. Of other schemes, `app://@` is valid here and not there. The parser cannot be interrupted, and its worst input found, labels of 990 distinct ideographs, took 490 ms for 1 MiB. So the bound is 256 KiB.

`@date-fns/tz` catches the lack of `Intl`, and gave `NaN` for Tokyo and the wrong sign for `Etc/GMT+10`. To define an `Intl` that throws would break the packages that test for it and do without. So the compiler respells `Intl.DateTimeFormat`, and only a request for a named zone ends the run.

A call that uses none of them costs the same: at best 6.22 µs before and 6.21 after for Kestrel's run, and 0.22 and 0.23 for an empty one.

## zod 4.7

4.6 compiled an object's parser on first use. 4.7 interprets it twice, and compiles on the next use that is given an object. Warming gave each schema `{}` first and then three other values. That used up the count and compiled nothing, so every call compiled, and the rollback threw it away. Warming had made it four times slower than none.

Setting zod's `jitWarmup` would mend one version of one library. Repeating until the heap stops growing fails, since the quiet uses come first. So each schema is now given an object up to 32 more times, and at least once, within a budget for the module. That object claims to have every member, as `null`, so that no default is drawn. More warming takes more memory, so a load that passes that limit while warming is now done again without it.

From `examples/cost.rs` on a busy machine, with zod 4.7.4, in µs a call:

| | Before, best | Median | After, best | Median |
|---|---|---|---|---|
| As `args` | 185 | 243 | 14.3 | 15.8 |
| A top-level constant, parsed in `run` | 130 | 211 | 10.0 | 16.3 |
| Not warmed | 40 | 65 | 35 | 42 |

# A time in seconds deleted a key, or ran a timer at once

**Found by** an independent check of the clients and the language.

**How it showed.** `tx.expire(key, 60_000)`, and Unix seconds as `expiresAtMs` or `atMs`, committed as times in 1970.

**Cause.** Only `import` had a floor.

**Fix.** A time below 1e12 throws, in the interpreter and in traces, unless it is 0 or the clock is that small too, as a testbed's may be.

**Cost.** Code that spells "at once" as 1 must say 0.

**Tests.** `a_time_in_seconds_or_a_length_is_no_deadline`.

# A time in seconds deleted a key, or ran a timer at once

**Found by** an independent check of the clients and the language.

**How it showed.** `tx.expire(key, 60_000)`, and Unix seconds as `expiresAtMs` or `atMs`, committed as times in 1970.

**Cause.** Only `import` had a floor.

**Fix.** A time throws, in the interpreter and in traces, if as seconds it would be in the next ten years, unless it is whole minutes or the clock is before 2001, as a testbed's may be. A fixed length in `tx.expire` fails a new deploy. A plain floor [hit sound code](r2-new-checks-hit-sound-code.md).

**Cost.** A length that comes in a variable still counts as a time that has passed.

**Tests.** `a_time_in_seconds_or_a_length_is_no_deadline`.

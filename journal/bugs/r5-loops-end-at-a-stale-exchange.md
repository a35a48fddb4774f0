# Loops ended at the refusal of a JWT that had been replaced

**Found by** an independent check of the SDKs.

**How it showed.** An exchange waited out an outage of the store, and its JWT expired meanwhile. The file had a newer one, but loops and calls ended with `unauthenticated`.

**Cause.** All four SDKs took the refusal of the old contents for the file's last word. Python's loops also ended at an `UnknownError` unless its code was a passing one.

**Fix.** After a refused exchange the file is read again, and if it has changed the failure is `unavailable`, which is retried. Python's loops outlast any `UnknownError`, as the others do.

**Cost.** One more read of the file for each refused exchange.

**Tests.** `test_a_refused_exchange_is_final_only_if_the_file_still_has_that_jwt`, `test_a_loop_outlasts_an_unknown_call_whatever_its_code`, `sdk/typescript/test/patience.test.js`, `TestAJWTThatIsReplacedWhileItIsRefusedFailsNoCall` and `aRefusedExchangeIsFinalOnlyIfTheFileStillHasThatJwt`.

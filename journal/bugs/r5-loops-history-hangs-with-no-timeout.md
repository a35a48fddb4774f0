# A history with no timeout never came

**Found by** an independent check of the SDKs.

**How it showed.** With an infinite timeout, `history` in TypeScript and Python asked a healthy cluster again for ever.

**Cause.** A history's first attempt gets three quarters of the call's time. Node makes so long a timer 1 ms, and Python could not round it for the header.

**Fix.** No attempt gets more than an hour.

**Cost.** None.

**Tests.** `sdk/typescript/test/patience.test.js` and `test_a_history_with_no_timeout_is_read`.

# The testbed hid a timer's exception

**Found by** an independent check of the clients. A timer threw during `advance`, which returned as if it had run. So a broken timer passed its test.

**Cause.** A timer has no caller. A worker logs its failure and keeps a dead letter, and the testbed did neither.

**Options.** A line in `logs`, or a dead letter, shows only to a test that looks for it. Stopping at the first failure would leave `now` ahead of timers that a cluster would have run.

**Fix.** `advance` runs every timer that is due, and then throws for the first that threw or passed a limit. A timer's own `abort` is an outcome, and is let be.

**Cost.** A test that means a timer to fail must catch that.

**Test.** "a timer that fails makes advance throw, once the others have run", in `sdk/typescript/test/testing.test.js`.

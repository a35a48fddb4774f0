# An SDK called a committed payment refused

**Found by** an independent check of the clients.

**How it showed.** A client's first call timed out just before its greeting was answered. Much later an answer was lost, and the TypeScript and Python SDKs raised `AddressError`, which says that nothing was sent. The caller paid again. In all four SDKs the same state ended an event loop when its worker restarted.

**Cause.** That a URL had ever answered was a second flag, set only by a call that was still waiting for the greeting. And the check of addresses threw by itself, with no look at whether a copy was in doubt.

**Fix.** One function notes an answer, for the worker and its URL together. Every failure leaves by one function that is told of the doubt, as it already did in Go and Java. In TypeScript that now covers an exception in a retry too.
The same mistake was in the Rust client, where one worker's refusal of an acknowledgement replaced another's `unknown`, and in the dashboard, which said "no effects" of a refused retry.

**Cost.** None.

**Tests.** `sdk/typescript/test/home.test.js`, `test_a_lost_answer_is_unknown_though_the_first_call_ended_before_its_greeting`, `TestAClusterIsWaitedForThoughTheFirstCallEndedBeforeItsGreeting`, `aClusterIsWaitedForThoughTheFirstCallEndedBeforeItsGreeting` and `an_acknowledgement_in_doubt_is_not_disowned_by_another_workers_refusal`.

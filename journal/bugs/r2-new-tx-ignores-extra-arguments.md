# `tx` ignored extra arguments, and `workflow` unknown members

**Found by** an independent check of the clients and the language.

**How it showed.** `tx.schedule(name, args, { afterMs }, { id })` paid twice, `tx.delete(a, b)` left `b`, and `workflow({ schema, run })` checked no arguments.

**Cause.** Only a third argument of four methods was looked at.

**Fix.** Every method refuses a surplus, unless it is [called back](r2-new-checks-hit-sound-code.md). An unknown member fails a new deploy, unless it is a string or is used through `this`. A stored deployment loads as before.

**Cost.** A stored workflow with such a call now throws.

**Tests.** `an_option_that_tx_would_ignore_is_an_error`, `what_a_callback_is_given_besides_its_item_is_no_mistake` and `a_member_that_a_workflow_would_ignore_fails_only_a_new_deploy`.

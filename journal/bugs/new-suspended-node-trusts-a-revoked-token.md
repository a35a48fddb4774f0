# A node that had been suspended trusted a token that was revoked meanwhile

The fix below was incomplete and slow, and [another design](../revocation.md) has replaced it, which leaves nothing open.

## How it showed

A worker and its clocks were stopped for 7 s, as in a suspended virtual machine, and an `admin` token was revoked at the start of that. When the worker went on, the token read a key
and listed the tokens there, in 3 tries of 3. It is promised to begin nothing after 5 s. Had only the process been paused, it would have been refused.

## Cause

A node trusts its copy of the tokens for 5 s by its own clock, and asks for a new one every half second. To a clock that stood still, the copy is as fresh as it was.

## Fix

A call with a token waits for a copy that was asked for after the call was read. That needs no clock. One question is out at a time, with no pause, and serves every call that came before it.
A batched connection asks once for all the frames that have arrived, and meanwhile reads those for the next question, up to 1 MiB of calls. A call asks again after a wait: for its body, for events, for a snapshot, or for the store to list something.

A run or a read may also be suspended while it waits for its keys. That ends it with the tenure only if it outlasts the lease and any grace period, which is up to 10 s by default.
So an executor that is given such calls waits for one more copy before it runs them. That wait does not count as their workflows' time. When it did, parts shrank to 16 calls,
a worker carried a tenth to a thirtieth as many, and with the store 100 ms away one in seven was turned away.

If the store leaves a question unanswered for half a second, calls go by the copy until it answers, for the same 5 s as before. So an election in the meta group refuses no call.
One that makes or revokes a token, deploys, rolls back or sets the id window does not go by the copy, but waits. So a revoked token can never leave a successor, or code of its own.

## Test

`a_node_whose_clock_stood_still_does_not_trust_a_token_that_was_revoked_meanwhile` and `calls_share_a_question_and_wait_for_a_silent_store_only_once` are in `crates/net/src/access/keyring.rs`.
`a_revoked_token_makes_no_other_at_a_worker_that_has_yet_to_hear` and `nor_does_it_read_or_run_anything_there` are in `crates/cli/tests/end_to_end/security/held.rs`. Without the fix the token was made, and the key read.
With real processes and a suspension of 6 s, the token listed the tokens in 3 tries of 3 before, and in none of 3 now. A batched call was refused too.
`nor_does_a_run_begin_that_was_already_waiting_for_its_keys`, in `held.rs`, ran without the executor's copy. So did a run after a suspension of 6 s, in 3 tries of 3, with a lease of 20 s or with the default and a grace period.
Now none does. `nor_does_it_for_a_request_that_was_already_waiting_for_keys`, in `keyring.rs`, asks for the copy itself, so only the test in `held.rs` shows that an executor does.
At first an executor that was left with a copy that was out of date, as after a pause, ran its calls unchecked. It now turns them away: `an_executor_whose_copy_is_out_of_date_runs_nothing_for_a_token`, in `revoking.rs`.
At first the wait came on top of `Leaseflow-Timeout-Ms`: with the store 450 ms away, a call that allowed 100 ms took 560. `the_check_of_a_token_counts_against_the_calls_timeout`, in `held.rs`, shows that.
It also came on top of a batched call's timeout, and the connection was not read meanwhile. `each_batched_call_keeps_its_own_timeout_while_a_secured_store_is_silent` shows both.
So did the executor's wait, since a job that an executor had was never timed out: with the store stopped for 450 ms at a time, a call that allowed 500 ms took up to 1.9 s.
Its client is now answered `unknown` in time, and the job goes on. The test is `a_call_whose_executor_is_kept_waiting_is_answered_in_its_time`, in `crates/engine/src/scripts/revoking.rs`.

## Cost

Each call with a token takes one or two round trips to the meta group longer, and a listing twice that. Calls with a certificate ask nothing, and open clusters pay nothing.
On one crowded machine the median read over HTTP went from 4.0 ms to 6.1, and a run from 4.0 to 6.0. One batched connection, with 500 reads at a time, carried 46,000 to 61,000 a second, against 47,000 to 95,000.
The executor's copy adds one or two more round trips to a run or a read, during which it holds its keys and the executor. With one thread, batched reads of one key went from 70,000 a second to 55,000.
With the store 20 ms away they went from 22,000 to 7,700, and a run from 54 ms to 80. At 100 ms they went from 6,600 to 1,800, and a run from 215 ms to 322.
With the store stopped for 100 ms at a time and 200 callers, two workers with one thread each ran 45% to 65% as many calls as with no checks, and turned away up to 6% as `overloaded`, against none.
Calls with a certificate, and timers, then wait for the same executors.
An earlier try paused for 50 ms between questions, and a read then took 61 ms.
When the meta group stops answering, those calls wait for half a second, once. If it is always slower than that, they always do. That counts against a call's timeout, and a call whose time runs out is answered `timeout`.

Calls that change tokens, code or the id window take up to 50 ms and a few round trips longer. They are refused as `unavailable` if the store does not answer within 5 s.

## What that fix left

A node that wakes and gets no answer from the store within half a second trusts its copy, for what is left of 5 s by its clock. It has heard the same, at the same readings of that clock, as a node
that was never suspended and whose meta group is electing a leader. So it must let both calls in or refuse both, and to refuse would make every such election an outage of all keys.
Its test, `nor_does_one_that_wakes_to_find_the_store_out_of_reach`, was expected to fail until [the later design](../revocation.md).

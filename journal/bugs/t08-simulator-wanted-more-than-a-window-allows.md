# T8. The simulator wanted more than a window of two allows

## How it showed

Seed 7310048260 failed with "requests never ended", while it drained a steady 17 a second.

## Cause

The check was wrong. It took 20 a second for the least that any limits allow, going by appends alone. This seed has one worker, no cache and a window of
two jobs, of which a flow gets one. Its trace shows one job at a time, each with three claims of 20 ms in turn, and no idle moment.

## Fix

The floor is still 20, unless the workers' windows and the seed's network allow less with four claims in turn. It is then that figure, and never under 12.
Only a lone worker with a window of two, on the slowest networks, gets less than 20.

About one seed in 30,000 still missed the floor. In 20270125144, a worker with entries of one byte and one append in flight made 55 a second, its
most, and four in five were handoffs. There the check was left as it is, and [the worker was fixed](new-burst-outlasts-its-timeout.md).

## Test

`seeds_that_once_failed_on_progress_pass`, in `tools/sim/src/tests.rs`.

## Cost

None.

# The test of accepted code filled gigabytes on a large machine, and timed out at random

## How it showed

On 32 cores with a load of 116, `accepted_code_is_restored_and_rolled_back_to_though_it_would_now_fail_its_trial` failed: its deploy had not reached every worker in 10 s.

## Cause

The test was wrong. Its module holds 80 MiB, and each of a worker's threads loads a copy and a snapshot of it, one after another. A lone worker gets half of the cores, so each
of the three deploys filled about 4 GiB. The journal's window had no part: a module of 48 MiB took 3 s and 2.7 GB to deploy both before and after it came, and under 1 s and 0.36 GB with one thread.

## Fix

The test's workers have one thread, on any machine. Its module, its timeouts and all that it checks are as they were.

## Test

The same one. Side by side on a busy machine, it took 3.6 s where it had taken 14.8.

## Cost

None.

# `each` lost its place, or never ended, if it was killed again and again

## How it showed

By reading [7](07-each-checkpoint-and-its-cluster.md), and then in tests. A named job did every key, and was then killed each time as it listed the earlier ones.

## Cause

That listing is spared while a *witness*, a later key that is not done, shows that nobody has finished the pass. The witness was only a page ahead. A job that went over
old ground, as after a reboot of the store, found it done, and then had none for the rest of the pass.

And a job that was killed twice before the first key of one page saved that bookmark twice. That pushed out the one that held, so it went back to its first key.

## Fix

The witness is the job's last key, which is run only when all the others are done. A bookmark that is saved again replaces itself.

## Test

`each_ends_a_named_job_without_going_back_though_it_was_killed_as_it_replayed`, in `crates/cli/tests/end_to_end/many_keys.rs`, went back to list its keys.
`a_bookmark_that_is_made_again_does_not_push_out_the_one_that_holds`, in `crates/cli/src/data/each/bookmark.rs`, was left with two of the same.

## Cost

One more listing of one key as a named job begins, and one more round trip as any job ends.

## What is left

A named job that is resumed when its last key is done or gone has no witness. It may have been finished before, or killed just as it ended. It still does every key, but exits with 0
only from a run that lasts long enough to list the earlier names. `each_ends_a_repeated_job_though_no_run_lasts_as_long_as_a_listing` is expected to fail.

Going on with that listing where it stopped was built, and dropped. A job of 5,500 keys that was killed after every two pages then ended on its third run, where it had not in six.
But in the second case below it exited with 0 and skipped the new key. Compare:

1. The job was killed as it listed, and is run again.
2. It was killed at the same point, and finished from another folder. A key was then made before that point, and the job is run again to do it.

The other folder's run only replayed, and wrote nothing. So the checkpoint is the same in both, and the cluster differs in that key alone, which only a listing of the earlier names can find.
A run that finishes could leave a mark by cancelling an id. But a token that may run just that workflow cannot, so the lack of a mark would prove nothing.

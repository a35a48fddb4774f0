# 07. `each` skipped keys, or did them twice, since its checkpoint did not know its cluster

## How it showed

A job stopped when its cluster was lost. After a restore at the same address, the same command exited with 0, and 2,000 of 6,000 drivers were unpaid.
And trying a stopped job on staging deleted its checkpoint, so the live cluster got a new job, and paid twice.

## Cause

The checkpoint told clusters apart by their URLs, trusted its own record of how far the job had got, and was deleted wherever the job first ended.

## Fix

On a cluster that may have gone back, a job starts from its first key, and the cluster's ids say what is done. The checkpoint keeps the clusters where each job
is open and where it has ended, known by the times of their deployments, which a restore does not carry over. A cluster that the job has not met gets
the same id and the same first-sent time, since it may be a restored copy. A job is dropped only when it is open nowhere. If several jobs could be
meant, the command refuses. It also refuses a second run at once of a job with a made-up id, and fails if its cluster was replaced while it ran.

Two holes were left by that. A clone of the disks has the same deployments, so ending the job there dropped it, and the original paid twice. And a job
that was open on a lost cluster was taken up again by every later restore, where next month's command only replayed it, and exited with 0. So a place
is now a cluster and the URLs that it was given, and a job that ends while it is open elsewhere cancels one id as a receipt, which any copy of that data
has. A clone that answers at the original's very URL is still taken for it: the job has then ended at that address, and the same command is a new one.

The first fix always went back to the first key, so a job that was stopped more often than one pass takes never ended. It now keeps a bookmark, and uses
it only if the store is the same incarnation, and the bookmark's own key has an outcome there. A run during which the incarnation changed fails at its end, since
keys that it did may have been undone. So it never exits with 0 if that happens in every pass, which is right: no pass has then been seen to last, and the next only replays.

A bookmark could still be stale. A named job was stopped in one folder and finished from another. Run again in the first, to do new keys, it went on from the
bookmark, skipped those before it, and exited with 0. Not every token may leave a mark of a finished pass in the cluster. So a bookmark has a digest of the names
before it, a named job lists those once it has reached the end, and if they differ it goes over all of them again. At first it always listed them, and a job of 200,000
keys that was stopped every 2 s did them all and never exited. So that is skipped while a later key, which the bookmark names, shows that nobody has finished the pass.
[That key was too near at first](new-each-is-killed-again-and-again.md).

## Test

`each_skips_no_key_of_a_cluster_that_was_restored_at_the_same_address` and `each_does_no_key_twice_after_it_has_run_on_another_cluster`, in
`crates/cli/tests/end_to_end/many_keys.rs`. Without the fix the first did 500 keys of 2,500, and the second did them twice. The rules are tested in `each/`.
Beside those, `each_does_no_key_twice_after_it_has_run_on_a_clone_of_the_disks` and `each_begins_a_new_job_wherever_the_data_says_that_the_last_has_ended`
failed on the first fix. `each_does_every_key_once_though_it_is_killed` requires, as it did before that fix, that a job resumes where it was.
Without the digest, `each_does_the_new_keys_of_a_named_job_that_was_finished_from_another_folder` found its new key undone.

## Cost

After a restore, a reboot of the store or a failover of PostgreSQL, a job must be run again, and replays every key that is done. A job that was open on a lost cluster stays in its file. Older checkpoints are still read.
A named job that is resumed after it has once reached its last key lists the earlier ones, in one run, and replays all if any has come or gone.
Where a receipt is needed and cannot be had, as after an id window, the command refuses and the operator says which job is meant.

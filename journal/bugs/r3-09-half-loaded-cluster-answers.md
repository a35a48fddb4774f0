# A half-loaded cluster gave exports, and its queues were checked

**Found by** an independent check of the standby.

## Exports that did not balance

**How it showed.** Of 40 exports of a standby, 6 did not balance. Each exited with 0, and said nothing.

**Cause.** The engine runs nothing on a closed cluster, but exports, listings, dead letters and leases are read from the records. A load writes its batches in any order. The manual said so, but the command did not.

**Fix.** Those reads are refused while more is to be loaded, and fail if the load changes beneath them. `--as-loaded` asks for an export or a listing even so. `restore --keep-closed` notes that every part is loaded, in the count of parts that the load already has.
Holding a standby at one cut for each export was the alternative. It would make the standby lag for as long as an export takes.

**Cost.** One more question to the first shard for each page of a listing, and for each export. A worker's own view may be from before the cluster was closed.

**Test.** `a_closed_cluster_is_read_only_once_all_is_loaded_or_if_the_caller_takes_it_as_loaded`.

## Events that never came

**How it showed.** [After a shard was loaded again](r2-new-reloaded-shard-lacks-messages.md), some topics gave no events.

**Cause**, by reading. That reload leaves its chunks to the check of the queues. The check began while the cluster was closed, and scanned a shard that was half loaded. Its note could then clear the flag that the load's end had set. The note that there are no ids with quotes had the same race.

**Fix.** Only an open cluster is checked. Each note names the load's revision and the store's incarnation, and the store ignores it if either has changed. Below cluster version 26 only the worker compares them.
After a reload of a shard that had served, `hasEveryCommit` is false. A timer whose outcome that shard had may still run again, as after any loss of commits.

**Cost.** None.

**Tests.** `no_queue_is_checked_while_a_shard_is_loaded_again_and_every_message_comes` and `a_check_that_began_before_a_load_ended_does_not_count_for_it`.
`every_event_comes_though_postgresql_restarts_while_a_shard_is_loaded_again` counts the events on real processes.

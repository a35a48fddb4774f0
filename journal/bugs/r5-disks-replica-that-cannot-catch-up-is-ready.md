# A replica whose snapshot does not fit says that it is ready

**Open.** An independent check of the core, by a model, found it on `4ff888ae`. It breaks P65 in effect, and the meaning of `ready`.

**How to see it.** Pause one store node of three, and write 300 MB, so that it needs a snapshot. Leave it 200 MiB of disk, outside a reserve of 64, and resume it. It gives the snapshot up every 10 s, and had applied 21 of 657 entries.
Yet its `/readyz` is 200, `status --check` exits with 0, `leaseflow_store_unapplied_entries` is 0, and healing says that "every group has all its replicas". Only the node's log warns.
After a clean stop of one other node, exports failed, and after a worker's restart no key was served in 40 s. The false `ready` showed in two runs, and the outage in the one that looked for it. With room for the snapshot, all is well.

**The cause.** `note_when_level` (`crates/store/src/raft/replica/upkeep.rs`) clears `is_behind` once after a start, and nothing sets it again. `keeps_up` goes by `local_committed`, which stands still.

**The proposed fix**, which nobody has tried. Set `is_behind` from when a snapshot is offered until it is installed, or whenever `applied` stays below `cluster_committed`. Give advice and an alert for a snapshot that was given up.

`tools/promise-check/run known:snapshot-does-not-fit` shows it, and is expected to fail.

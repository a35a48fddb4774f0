# The limits that were argued to have no fix, checked again

[The exclusions](bugs/exclusions.md) and [the fault model](../docs/fault-model.md) leave some failures to an argument or a warning. An independent review tried once to refute each, against the code at `d149a84b`.
It only read, and built no fix. Each failure is still open, unless its paragraph says otherwise.

Most of the arguments give two histories that look alike. That shows that a program must treat both alike, and not that it must serve in both. So the question each time was whether a promise forbids refusing both, or whether the program could itself have left a difference.

## These have a fix

**`--create` on a founder that has lost its disk.** It had only a warning, though the node can tell: its peers' creation has another nonce for its index. [This has since been fixed](bugs/r2-create-vouches-for-a-lost-disk.md).

**A copy under a PostgreSQL standby's name, with a URL that names no standbys.** [The copy does look like a replacement](bugs/new-copy-counts-as-a-standby.md#what-was-left). But the worker knows that it cannot tell: `names_all` is false in [`shortfall`](../crates/postgres/src/standbys/durability.rs).
It should then refuse the primary without `--accept-weaker-durability`, as it does other weak settings, and should not count a name that no server of the URL has. The guessing by age and address could then go.
The cost is that a cluster behind one service or proxy must name its servers before it upgrades. So this is a choice of compatibility over safety.

**A named `each` that is always killed in its last listing.** [The argument](bugs/new-each-is-killed-again-and-again.md#what-is-left) is that a run which finishes elsewhere may leave no mark, since its token may not cancel an id. That rule is ours.
Number the passes. A pass notes in its checkpoint the first of the job's reserved ids that has no outcome, and whoever finishes cancels the first such id before exiting. While the noted one has none, nobody has finished, so no listing is needed.
A token with `read` and `run:NAME` must be let cancel the ids reserved for that workflow. This would replace the [witness key](../crates/cli/src/data/each/bookmark.rs), once no older command can finish a job.

**After a reboot, a node with an unreadable table and the longest log waits.** The exclusions name the fix, and nothing speaks against it. If its log can be read, the others should copy its entries, as they [do from a peer that cannot lead](../crates/store/src/rollback/log_check/longer_logs.rs).
The [present rule](bugs/new-failed-reads-set-data-aside.md) then lets it mend itself. It takes serving a log with no table open. If the log cannot be read either, the wait stands.

## These hold, but claim too much

| Failure | What holds | What could still be done |
|---|---|---|
| [A node resumes from a running snapshot](witnesses.md#what-is-left), and all who know better are away | Two majorities may share only that node. Larger quorums would end it, but three replicas could then not fail over. | What a peer has shown is only in the memory of [`LogCheck`](../crates/store/src/rollback/log_check/mod.rs). Saving a peer's committed position would keep the wait across restarts. The objection to saving a worker's word does not apply to a peer's. |
| [A careless PostgreSQL failover](bugs/exclusions.md#x5-on-postgresql-a-careless-failover-is-the-operators-to-prevent), an old primary, or weaker durability | If every worker restarted, nothing shows the loss. | A running worker could keep the timeline and position of its last confirmed commit, and compare them with where the new primary's timeline branched. It could then report the loss while the old primary's disk may still have it. Reading that history may need more rights. |
| [An added group goes on from disks older than its filling](bugs/new-child-goes-back-to-before-it-was-filled.md#what-is-left) | No disk has the keys. | Serving them as *absent* is a choice. [`refill`](../crates/store/src/control/splits/repair.rs) knows the lost range, so it could refuse those keys, and an export could name the range and go on. That needs a new rule in the state machine. Healing now splits groups by itself, so an operator may not know that a group was added. |

## These hold

| Failure | What was tried | Why it fails |
|---|---|---|
| [Removed nodes boot from old images, cut off](bugs/11-removed-nodes-form-a-second-store.md#what-is-left) | Revoking their certificates at removal, or deposits | The images and their old workers hear of neither. It looks like a power cut, after which a store must serve. |
| [A drill on unmarked copies, without `--drill`](bugs/50-restore-drill-freezes-live-keys.md#what-no-address-shows) | Making the safeguard a default, by a mark or flag that says *live* | Copies of disks and settings inherit it. Asking at each new life of a shard stops every unattended failover. |
| [One shard is restored while a worker is cut off from it](bugs/02-worker-outlives-its-store.md#what-is-left) | A lease from each shard, which a restore waits out | PostgreSQL's restore waits for no worker, and a shard that is merely down would stop every key. Shedding narrows it for later shards only. |
| [Going on without most of a group's disks](bugs/exclusions.md#x8-go-on-without-loses-what-only-that-node-had) | Refilling from workers' caches, or from the archive | Caches have only some keys, and the archive is optional and lags. Neither has every acknowledged write. |
| The folder of a replaced node is deleted, with the only copy of a write | Replacing no node until it has been compared | A dead node would never be replaced, and its folder could still be deleted. |
| [A forgotten id with a new first-sent time](bugs/exclusions.md#x6-with-an-id-window-an-old-id-with-a-new-time-runs-again) | Putting the time in the id, or keeping a hash of each | The first rules out ids such as an order's number. The second grows without bound, which is what having no window does. |
| [A rebooted store waits for every node](bugs/exclusions.md#x1-after-a-reboot-the-store-waits-for-every-node) | Keeping [deposits](deposits.md) on disk | A power cut leaves none, and one from an earlier stop says nothing of the writes since. |

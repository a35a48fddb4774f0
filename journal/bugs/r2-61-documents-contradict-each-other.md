# The documents contradicted each other, and some examples did not run

**Found** by an independent listing of every promise, and then by running the examples.

**Cause.** A fact was stated on several pages, and a change mended one. Figures were added beside older ones, and most examples had no test.

## Twenty pairs

The stronger statement stands wherever the program keeps it. "Run" means that it was tried on the real program, and the rest was read in the code or its journal.

| About | What holds | Why |
|---|---|---|
| Clocks | The five promises need none. Timers and expiry need them within 100 ms, and are otherwise late or `unavailable`. | A deadline is a time. |
| Early timers | One fast clock gains 0.2 s at most. | Clocks are compared across a network, so some tolerance is needed. It is 100 ms, and is applied twice. |
| Ids after the window | An id with its first-sent time never runs twice. | [More is impossible](exclusions.md#x6-with-an-id-window-an-old-id-with-a-new-time-runs-again). |
| Replays after a deploy | The stronger | Run, and [the program breaks it](r2-61-retry-meets-a-query.md). |
| Bad arguments | A refusal uses no id. A failed check that read the clock aborts with `invalid_arguments`, and one that throws with `exception`. | Run. Another copy might pass such a check, so a refusal would be false. The page had the second code wrong. |
| Overload | With an id it is `unknown`. | Another copy may commit. |
| An export's moment | It is a consistent snapshot, which is all that the ledger's recipe needs. | [One instant](../consistent-cut.md) would make commits wait. |
| Exports of a closed cluster | They give what is loaded. | There is no whole state yet, and undoing a deploy needs to read one that stays closed. |
| `upgrade_pending` | The stronger | [Mended](r2-36-older-worker-misreads-code.md), but for one known issue. |
| Old clients and settings | They work, after the changelog's steps. | The previous release's `import` was run. To keep every default would leave [PostgreSQL in the clear](r2-40-postgres-in-the-clear.md). |
| A slow follower | No commit waits for it, but each takes a second round. | Without that, [a lost write could go unnoticed](../one-round.md). |
| Setting the id window | The stronger: every worker enforces it first. | `id_window::set` waits for that. |
| A store node's memory | `cache-mib` includes the reserve, and is a target. | To pass it is a known issue. |
| Its disk | It also needs a copy of the largest table. | A snapshot is received beside the table that it replaces. |
| A node that answers | It is replaced if its log has hung, and not otherwise. | Its groups would stay short for ever. |
| Split counters on the dashboard | The stronger: shares are added up. | The other sentence had already gone. |
| A timer under a cancelled id | Its outcome is `cancelled`. Any other used id throws. | Run. A cancel promises that the id never runs. |
| Lease tokens | Each new holder's is higher than any before. | Rule S9. An early release names no holder, and 0 stands for no record. |
| A full reboot | The stronger: a node that was healed away is not awaited. | [Healing](../healing.md) |
| A revoked token at a suspended node | The stronger | [Mended](../revocation.md). The changelog's link was stale. |

## Where the five promises stop

The README now points to these. None was widened.

| Limit | Kind |
|---|---|
| A reboot waits for every node. `go-on-without`, a careless failover of PostgreSQL, and the id window | [Shown impossible](exclusions.md) |
| Snapshots of running machines, old images of removed nodes, a restored shard that is cut off, and unmarked drills | A node sees just what it would in a sound case: see [the fault model](../../docs/fault-model.md#what-an-operator-must-never-do). |
| Most disks lost, a lost region, one replica, and disks or nodes that lie. Ids that are lost with their commits. | Beyond a minority's crash |
| Listings, exports, the feed, imports and the SQL view | They are not workflows, and each states its own order. |
| `unknown`, and a refusal that speaks for one copy | A worker that is cut off cannot know what another did. |
| An abort uses its id, and a redo is a new request | Promise 4 needs both. |
| An expired key is seen for 100 ms more | The tolerance above |
| One run in 1,024 checks a trace | No wrong one is known. `--traces check` compares all. |
| A primary that outlives a promotion, an old worker's dropped deadline, a query's id, and reachable keys that wait | [Known issues](../../docs/known-issues.md) |

## Examples

| What failed | Fix |
|---|---|
| `backup --url http://10.…`, since a cluster off loopback has TLS | `https`, there and on the other pages |
| `stores spread --journal-groups 2`, since that page's store in three zones already has three | It doubles them. |
| `standby promote`, straight after `follow` | It has a block of its own, which a reader also cannot paste by accident. |
| `node --test examples/quotas` and its like, on Node 22 | They name the file. |

Tests now paste each example's commands, and run the SDKs' READMEs and the `curl` commands: `examples.test.js`, `sdks.test.js` and `test_readme.py`. `recipes.test.js` deploys the recipes' and the reference's snippets.
`commands.test.js` holds every printed flag to `--help`, and `links.test.js` checks anchors, of which one was stale.
The operators' commands were run once, on a secured cluster with loopback addresses and an archive in a folder. Those for systemd, Docker, Kubernetes and S3, and the benchmarks at full size, were not.

## Figures

The six pages of results, and the old performance page, are now `journal/runs-*.md`, whole. The performance page has the latest figure of each kind, and the goals that are missed. Nothing was measured anew.

**Cost.** None to the program.

# A retry gets a query's result in place of its first outcome

**Found** by an independent reading of the documents. Promise 4 gives a retry its first outcome after any deploy, and the reference said that a query ignores a decided id.

**How it shows.** Commit `deposit` under an id, deploy a query of that name, and send the id again. The answer is `committed`, with the query's result.
Nothing takes effect twice, and `/v1/outcomes` still has the first outcome. But a client whose payment had aborted is now told `committed`, and the reverse.

**Cause.** A query [loses its id where it enters](../collections.md), in `Command::or_query`, so that it claims nothing for it.

| Option | Verdict |
|---|---|
| Look up the id of every query | The SDKs send an id with every run, so each query would claim one more key. |
| Look up only a caller's own id | An SDK's own retry may span a deploy too, and no request says whose its id is. |
| Refuse a deploy that turns a served workflow into a query | Two deploys, or a rollback, get round it. It also bars making a query of a workflow that only reads. |
| Keep the names that have been workflows in the membership service | Backups, the archive and a standby would each need a new format for them. |
| **Keep those names in the stored code** | Chosen. They go wherever the code does, and other queries pay nothing. |

**Fix.** A deploy adds to its bundle the names that were workflows before and are not now: its `Lineage`. They are the imports of an empty module, which an earlier release ignores.
So that no name is lost, every deploy is now conditional on the one that it replaces, and tries again if another came between.
A query of such a name keeps its id. It replays an outcome of the same call, and otherwise runs as any query does, and stores nothing.
While a deploy is under way, a worker with the old code may yet decide another copy, so the answer for an open id is `unknown`.
If the replaced code no longer loads, or the names pass 64 KiB, every name counts from then on.

**Cost.** Such a query claims one more key, and is retried during each deploy. A rollback that drops a workflow no longer has the digest of the deployment that it repeats.

**Still open.** An earlier release recorded no names, and the store has the code of only eight deployments. To count every name in an upgraded cluster would slow all its queries for good.
Code that is deployed during a restore stays in place of the backup's, and so lacks the backup's names. To add them would take a new call.

**Tests.** `docs/tests/queries.test.js`, `a_retry_gets_its_first_outcome_however_its_workflow_became_a_query` and its neighbours, and `a_query_does_not_answer_for_an_id_that_older_code_may_yet_decide`.
`a_retry_gets_its_first_outcome_though_an_earlier_release_removed_its_workflow` is expected to fail.

# A retry gets a query's result in place of its first outcome

Mended since, by [looking every id up](r3-3-query-ignores-its-id.md). This entry has the earlier attempts.

**Found** by an independent reading of the documents. Promise 4 gives a retry its first outcome after any deploy, and the reference said that a query ignores a decided id.

**How it shows.** Commit `deposit` under an id, deploy a query of that name, and send the id again. The answer is `committed`, with the query's result.
Nothing takes effect twice, and `/v1/outcomes` still has the first outcome. But a client whose payment had aborted is now told `committed`, and the reverse.

**Cause.** A query [loses its id where it enters](../collections.md), in `Command::or_query`, so that it claims nothing for it.

| Option | Verdict |
|---|---|
| Look up the id of every query | The SDKs send an id with every run, so each query would claim one more key. |
| Refuse a deploy that turns a served workflow into a query | Two deploys, or a rollback, get round it. |
| Keep the names that have ever been workflows, and look ids up only for those | It costs other queries nothing. The membership service, backups and the archive must all keep that list, which takes a new cluster version. |

The last seemed best at the time.

**A fix** is in history and not in the tree (`37e5df5f`, through `af334a1f`). Stored code carries the names of the workflows that it dropped, and a query of such a name looks its id up.
It passed the case on real processes, on both stores. But a rollback no longer had the digest of the code that it repeats, so `a_rollback_serves_old_code_under_a_new_number` failed. Leaving those names out of the digest is untried.

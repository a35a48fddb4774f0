# A retry was told `committed` by a query, though its payment had aborted

**Found** by an independent reading of the documents, and then seen on real processes. [The first entry](r2-61-retry-meets-a-query.md) has the earlier attempts.

**Cause.** A query lost its id where it entered. If a deploy had made a workflow a query, that workflow's retries got the query's result.

| Option | Verdict |
|---|---|
| Keep the names of former workflows in the stored code | Built, and taken out. It changed a rollback's digest, and could not know the names that an earlier release had dropped. |
| Look up every id, with no exception | Right, but the SDKs send an id with every run, so each query would wait for a claim. |
| Have the SDKs send no id with a query | They do not know which names are queries, and a deploy may change that. |
| Mark a new id by a new `Mode`, or by version 5 of the batched protocol | An earlier worker would close the connection, or refuse the upgrade, during a roll. |
| Mark it by a header in HTTP too | A proxy may send that request again, mark and all. |
| **Look up every id, but for one whose frame ends with a mark** | Chosen. Every release ignores the bytes after a frame's message, so nothing is negotiated. |

**Fix.** A query keeps its id, as `Command::QueryWithId`. It replays an outcome of the same call. Refusing another request's id as `id_reused` was tried, but the API's own test sends one, as any caller may that passes its id along. Such a query is no retry, so it runs.
At first it never ended: a job whose id is decided gathers no other key, so it asked for its keys again and again. A query now always gathers them, even for a replay.
With no outcome it runs as a query with no id. During a deploy it is `unknown` instead, since older code may yet decide that id. A run that entered as a workflow, and meets a query, takes the same path: it used to store the query's result.

A client marks only its first attempt, and only under an id that it made up. It never reads the answer to an attempt that it has given up on, so a marked copy that comes late misleads nobody.
An earlier worker cannot decode the new command, so until cluster version 26 a query drops its id as before.

**Tests.** `crates/engine/src/scripts/queries.rs`, `crates/worker/tests/worker/queries.rs`, `docs/tests/queries.test.js`, and one test of the mark in each client. The planted bugs are `query-ignores-its-id` and `query-answers-for-an-id-during-a-deploy`.

**Cost.** A commit asks once more whether its name is a query's, which is a flag and at most a hash lookup. A query under a caller's id, over HTTP or from an earlier SDK claims one more key.
`QUERIES=1 sdk/bench` times queries through each SDK.

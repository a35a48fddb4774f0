# The list of promises lacked 91 of them, and weakened 49

**Found by** an independent reading of every document, which counted 305 promises.

**How it showed.** `make promises` could pass while a page's promise was broken, since no row had it. Many tests of known issues were
in no row, so the rows that they break seemed to hold.

**Cause.** Rows were added with fixes, and not with pages. A row could not name a test of the Go SDK, the dashboard, the examples or the packages.

**Fix.** Each promise has a row, under its topic. A row marks its known issues, and any part that no check would notice, which keeps its verdict
at `held in part`. Naming the nearest test and saying nothing would have hidden those. Many new rows were matched by reading their tests, but those of the
simulators and the SDKs mostly by their names. Stated times are probes, since `make test` must pass on a slow machine.

Some words had become weaker, or differed from their pages:

| Row | Now |
|---|---|
| P50, early timers | No exception. The machine that boots ahead is its known issue. |
| P76, other formats | Every one is refused again, but for those that an upgrade must open. |
| P100, late batches | Covers restores again, with the write that follows `--abandon` as its known issue. |
| P132, the only copy | The row and the fault model both say "no node". |
| P8, P16, P66, P139, P162 | Keep their words, and name the known issues that break them. |
| P74, a stop within four seconds | Keeps its exception for a backlog of the archive, which P159 needs. Time is the cheaper loss. |
| P25, P26, P31, P57, P80 | Say what their pages do of an id's time, an impure check, an absent key, a closed cluster and a table's copy. |

**Cost.** About 30 s of `make test`, and two minutes of `make promises`.

**Tests.** `tools/promise-check/test_list.py` checks the list. The new checks are `api`, `archive`, `commands`, `id-window`, `packages` and `workflows` in `docs/tests`,
`dashboard/test/privacy.test.js`, and `probes/times.py`. They found [a restore into a gap](r2-new-restore-into-the-start-of-a-gap.md) and
[a broken character](r2-new-abort-ends-in-half-a-character.md).

**What is left.** The parts marked *Not checked*. A worker with `--traces off` gives no `leaseflow_workflow_runs_total`.

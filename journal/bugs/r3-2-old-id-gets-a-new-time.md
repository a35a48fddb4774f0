# Our own clients gave an old id a new time, and paid twice

**Found** by an independent check of the SDKs.

**How it showed.** With an id window, `run("pay", args, { id: "order-17" })` paid again once the id had been forgotten, in TypeScript and in Python. Go had the same line.
`leaseflow each --id JOB` did every key again from a second folder, and the dashboard said of a typed id that it would run again.

**Cause.** The time is [part of the id](exclusions.md#x6-with-an-id-window-an-old-id-with-a-new-time-runs-again), and a worker refuses an id without one. Each client filled in the present time, and so defeated that check.
It was listed as the caller's mistake, though the caller had sent no time at all.

| Option | Verdict |
|---|---|
| Remember each id's time in the client | The retry that matters comes from another process. |
| Look the id up first | A forgotten id looks new. |
| Let `each` keep the time at which its checkpoint was made | That is what it did. A job that began earlier in another folder has ids that expire before this time does. |
| **Make up a time only together with the id** | Chosen |

**Fix.** The three SDKs, `each` and the dashboard send a caller's id with the caller's time, or with none. The Rust client and `run` already did. `each` and the dashboard gained a way to give one.
A checkpoint keeps the `--first-sent` that it was given, and refuses another. A redo goes by its failure's time, and imports make up their ids, so neither changed.

**Tests.** `a_job_with_a_name_gets_no_new_time_in_another_folder`, each SDK's test of the window, and the dashboard's.

**Cost.** Under a window, a caller with its own id gets `bad_request` until it passes a time. One that passes the present time on each retry can still pay twice, which no worker can see.

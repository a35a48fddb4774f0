# The test suites run side by side

**The problem.** `make test` took 38 minutes on 32 cores, one suite after another. Each suite that starts processes keeps to a share of the cores: one cluster for each three or four. On 8 cores that is two at once in place of eight or ten, so those suites take four times as long, though they mostly wait. The first build takes 12 minutes there too.

| Option | Why not, or why |
|---|---|
| More clusters at once in each suite | It changes what every test has, and a suite's heavy tests then meet each other. |
| Everything at once | The simulators use every core, and would starve the tests that have timeouts. |
| **Lints and simulations first, and then four lanes** | The lanes are the commands, the promises, the nodes and the clients. Ports are reserved across processes, and the lane of clients has all the tests with fixed ports. |

The end-to-end suite alone takes about 40 minutes on 8 cores, so a quarter of it follow the promises and the nodes. The Makefile finds the suites by their files, so a new one runs in the lane of nodes.

## Tests that failed on a busy machine

| Test | Cause | Change |
|---|---|---|
| Two that wait for a counter to be split | A key is split only if it is used often. They sent one run at a time, with a scrape between, which was too slow at a load of 80. One was seen to give up so. | They send their runs together. |
| `each_does_every_key_once_though_it_is_killed` | By reading, 2,100 runs had to fit in one wait of a minute. | It waits for each hundred. |
| `each_batched_call_keeps_its_own_timeout…` | A worker that cannot check a token just then refuses the upgrade. | It asks again. |
| Two of listings beside a renewal | Each started ten workers at once, and passed even if no renewal had waited. | Four at once, until twenty have waited. |

At a load near 100, `the_books_balance_through_the_loss_of_a_zone` failed in its set-up, at a token that could not be checked, and `each_ends_a_repeated_job…` ran out of time. Neither was changed.

On 8 cores the end-to-end suite hung. It has two turns there, and two tests each held one and waited for a second. A test now takes one turn for all its places.

Go's test of the retry budget failed once beside all the lanes and the simulations. It counts 214 to 218 attempts of 250 as a rule. By reading, a call that is not answered within a second is retried outside that budget, so Go's tests now run last, and alone.

Beside all the lanes and the simulations, `on_postgresql_an_upgrade_amid_faults…` was overloaded throughout, took 550 s, and missed a takeover. The promises' tests on PostgreSQL now run one at a time, with nothing beside them.

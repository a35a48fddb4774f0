# Workers counted PostgreSQL standbys that they had not checked

## How it showed

- With `fsync` off at both standbys, payments were acknowledged. They were then on one disk. An independent check of PostgreSQL found it on real processes.
- If the URL named no standbys, [a copy under a standby's name](new-copy-counts-as-a-standby.md#what-was-left) confirmed commits that a failover lost.

## Cause

A worker read only the primary's settings. And where the URL gave it no standby to ask, it guessed which connections were copies, by their age and address.

## Fix

A standby counts only if the URL names it, and it has lately shown safe settings. A URL with too few servers is refused.
`--trust-standby-names` lifts just that, so a cluster behind a proxy keeps every check of its primary. A trusted name has only what all its connections have. The guessing is deleted.

| When to read a standby's settings | Outcome |
|---|---|
| In the roll call | Not enough. A reload turns `fsync` off and keeps the replication connection, so no roll call follows. |
| After each commit | Exact, but a second round trip on every commit. Standbys behind a relay are asked anyway, and get this. |
| **Four times a second, beside the calls** | Chosen. A reading is good for calls that are sent within a second of it. A silent standby so stops counting too. |

The second is counted to the call's start and not to its end, or a link with a round trip of over a second would never confirm anything.

We then went through PostgreSQL's settings for others under which a flushed commit can be lost. `full_page_writes = off` lets a power cut tear a page. `data_sync_retry`, `zero_damaged_pages`, `ignore_checksum_failure` and
`ignore_invalid_pages` let a server go on without what its disk lost. A standby with a recovery target drops the rest of its log when it is promoted. An unlogged table is on no standby. All are refused now, from PostgreSQL's manual: we provoked none of those losses.
`recovery_min_apply_delay` and a paused replay are let through, since a promotion replays all that was flushed.

A third way in was a standby outside the URL, under a listed name that none of the URL's servers had. It too needs the flag now.

## Test

In `crates/postgres/tests/postgres/standbys.rs`: `a_url_that_lacks_a_standby_is_refused_before_a_copy_can_confirm_anything` replaces the test that was expected to fail.
`a_standby_whose_fsync_is_turned_off_stops_counting_at_once` and the two after it cover the settings. The planted bugs are `postgres-trusts-names-unasked`, `postgres-counts-a-standby-without-fsync` and `postgres-believes-old-settings`.

## Cost

No round trip is added to a commit. Its last statement reads five more settings. Each worker keeps one connection to each standby, with four small queries a second.
A worker that loses sight of both standbys now stops, where it used to go on while their replication connections lasted.
A cluster behind one service needs the flag before it upgrades, and under the flag both bugs remain the operator's to prevent. `full_page_writes = off` is sound on ZFS, but a worker cannot see the file system, and refuses it there too.
Commits in the second after `fsync` is turned off may still be acknowledged.

# An upgrade stopped the cluster

**Found by** an independent check of upgrades. The last row was known.

| How it showed | Cause | Fix |
|---|---|---|
| Beside `pg_dump`, rolling one worker cut the others' commits to a tenth. | The migration queued for an exclusive lock for 3 s at a time, and every claim queued behind it. | It waits 100 ms, and then rests 900 ms while it keeps the migration's turn, so all workers together try once a second. Its error names who holds the tables. |
| Five rolls of six met a deadlock, and a second with no commit. | Migration 15 locked two tables in the other order than claims do. | It has their order. The short wait also ends any other cycle long before PostgreSQL would. |
| `pg_restore --clean` of an earlier dump dropped every table, and then failed. | Migration 15 added two procedures, which kept the schema from being dropped. | Workers send those statements themselves. |
| Two kinds of deployment that `cab0d3a5` served loaded at no worker. | The interpreter now parses dates and sorts as Node does. | The second try at a stored deployment parses dates as unpatched QuickJS does, and leaves a frozen array as it is. Runs get neither. |

A database that `09bb36ff` has migrated keeps the two procedures, since its workers call them and its dumps expect them. The manual says to drop them before restoring a still earlier dump.

**Cost.** A new worker waits for as long as a dump lasts, and the others lose a tenth of that time. Beginning or ending a load takes two commits at each shard, and not one.
A worker of `09bb36ff` cannot restore into a database that a later one has migrated.

**Tests.** `a_migration_gives_way_to_a_long_reader_and_names_it`, `migrations_add_nothing_that_an_earlier_dump_would_leave_behind`,
`a_stored_deployment_loads_though_only_the_earlier_interpreter_took_its_date_or_its_sort`.

An independent check found that replacing the view for reports reset its options, so row security stopped applying. Migrations now put them back: `a_migration_keeps_the_options_of_the_view_for_reports`.

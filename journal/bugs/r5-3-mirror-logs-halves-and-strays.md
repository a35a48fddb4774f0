# A mirror logged half transactions, and behind a pooler wrote in another's tables

Independent checks of the connectors, and against outside systems, found them.

**Half transactions.** Each prefix has its own export, and its changes were logged from that export on. So 104 of 258 transfers had a debit and no credit. Now nothing is logged until every prefix is at one cut, which is no later than the load's commit.
`a_mirror_that_loads_amid_payments_logs_only_whole_ones` shows it.

**The pooler.** The mirror set `search_path` once for its session, and a pooler in transaction mode gave that session to another mirror. Now every statement is in a transaction that makes its own settings with `set local`, and the lock on `progress` compares the prefixes too.
`mirrors_behind_a_pooler_keep_to_their_own_tables_and_leave_no_setting_for_its_other_clients` runs a real PgBouncer.

The same step now makes any table that is missing, and lets the prefixes change until the first load has committed.

**Cost.** Four `set local` statements for each transaction, in the round trip of its `begin`.

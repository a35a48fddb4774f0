# Once clocks had been ahead, PostgreSQL's view had null for keys with deadlines

**Found by** an independent check of the core.

**How it showed.** A report left ten live vouchers out of its sum, and had a row for one that had expired.

**Cause.** Such values are [sheltered](r2-30-a-clock-that-was-ahead.md), with two dates, and the view knew of one.

**Fix.** Migration 16 replaces the view.

**Cost.** The first new worker waits for any report that is reading it.

**Test.** `sql_readers_see_a_value_until_its_deadline_though_it_is_sheltered`

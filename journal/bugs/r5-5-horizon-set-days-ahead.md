# One fast machine set the id horizon days ahead

**Found by** an independent check of time, queues and layers.

**How it showed.** `id-window 24h` ran on a machine that was a week ahead, and reached the worker there. Every later payment with an id was refused, and nothing could undo that.

**Cause.** The command and the worker checked each other's clocks, which were one. The membership service then moved the horizon on by the store's clock alone.

**Fix.** The command sends only a floor, and the worker works the horizon out from a reading's lower bound. It refuses any horizon beyond that bound. From version 27 the horizon also trails the median worker's clock, and stands still while the time is unknown. A limit in the worker alone was not enough: it cannot tell a horizon that shortens the window from a backup's, which must be kept.

**Cost.** Setting a window waits for a reading. Ids are kept longer while half of the workers are slow. The last release's command can still shorten a window, though not pass the present.

**Tests.** `one_machines_clock_does_not_put_the_id_horizon_ahead` and `no_id_is_forgotten_early_by_the_clock_of_the_stores_machine`.

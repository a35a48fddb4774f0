# A log that nobody read hung a node

**Found by** an independent trial beside other systems.

**How it showed.** Standard error was a full pipe, as when a container runtime hangs. After one workflow threw, the worker answered nothing, not even `/healthz`. A store node hung too.

**Cause.** The thread that logged also wrote. So did the panic hook before it aborted, and `main` before it exited with an error.

**Options.** `O_NONBLOCK` on standard error changes it for every process that shares it, cuts lines in two, and does nothing for a file on a hung disk. A queue of our own would repeat `tracing-appender`.

**Fix.** A node's lines go through `tracing-appender`'s bounded queue, and those that do not fit are counted in `leaseflow_log_lines_dropped_total`. Before a node exits or aborts it writes the queue out,
and another thread ends it after 2 s if that blocks. Commands still write at once, so that their lines stay in order with their output.

**Tests.** `nodes_whose_logs_nobody_reads_serve_count_what_they_drop_and_stop` and `a_panic_stops_a_node_whose_log_is_blocked`.

**Cost.** One thread. A node that is killed with SIGKILL may lose its very last line.

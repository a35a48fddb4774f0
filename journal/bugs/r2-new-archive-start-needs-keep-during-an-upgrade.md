# `archive start` needs `--keep` on workers of the previous release

**Found by** an independent check of the clients.

**How it showed.** The new command, with no `--keep`, was refused for lack of `keepMs`.

**Cause.** It leaves the length to the worker, which can read what the archive kept. Earlier workers require one.

**Fix.** None in the code: it is an upgrade step. The command cannot know the length, and sending 30 days would [drop history](r2-10-starting-again-shortens-the-history.md) again. A second try after a refusal would do the same, and serve only old workers.

**Cost.** Until every worker is upgraded, pass `--keep` or use the previous command.

**Tests.** None, as nothing changed.

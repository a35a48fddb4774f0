# A restore could not go on once its time lay in a gap

**Found by** an independent check of restores.

**How it showed.** A primary lost power, and `restore --to` the time of the crash was begun with `--keep-closed`. The primary came back, which left a gap from its last cut. The same command was then refused for the gap, and any other time as another backup. So the cluster stayed closed.

**Cause.** The command chose a cut before it asked the cluster which one an earlier run had chosen, and failed if it could choose none. [The stricter rule about gaps](r2-new-restore-into-the-start-of-a-gap.md) made that easy to meet.

**Fix.** It asks the cluster first, and chooses only if no run has.

**Test.** "a restore goes on, though its time has come to lie in a gap", in `docs/tests/archive.test.js`.

# A restore took a time in the first half second of a gap

**Found by** a new test of the promise that no time in a gap is restored.

**How it showed.** After `archive stop`, a write and `archive start`, `restore --to` a time just after that write succeeded, with the cut before it.

**Cause.** A time was allowed to be one tick past a timeline's last cut. That suits the end of a running archive, but was applied before a gap too.

**Fix.** The allowance holds only if nothing later is in the archive. An independent check of restores then found it still made for an archive that stays stopped, so it now also needs the archive to have no stop at its end. The refusal names the time to pass. It costs nothing else.

**Test.** "a stop keeps the last commit, and no time in the gap after it is restored" and "no time after a stop is restored, while the archive stays stopped", in `docs/tests/archive.test.js`.

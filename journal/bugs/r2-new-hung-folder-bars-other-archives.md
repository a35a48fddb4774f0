# A folder that hung kept every other archive from being started

**Found by** an independent check of the fixes to promotion and the archive.

**How it showed.** Reads in the archive's folder blocked for 70 s, as on a dead mount. After `archive stop`, `archive start` in a sound folder timed out, and payments went on unarchived.

**Cause.** A call that is given up keeps its thread for as long as it blocks, and all archives shared 64.

**Fix.** Each folder's calls have their own threads. Permits would not do, since the library starts most of those calls, and does not say when one that was given up has ended.

**Cost.** One more thread for each folder that is open. One that hangs keeps up to 64 until it answers.

**Test.** `a_folder_that_hangs_holds_up_no_other_archive`.

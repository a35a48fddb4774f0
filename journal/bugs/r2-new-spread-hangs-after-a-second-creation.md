# `stores spread` hung once every founder had been created again

**Found by** an independent check of [the fix that caused it](r2-create-vouches-for-a-lost-disk.md).

**How it showed.** Each of three founders in turn lost its disk, got `--create` and caught up. A new group then said that it had lost writes, and never served.

**Cause.** A founder that was ever created again counted as empty wherever its log ended at the founding entry. Every log of a new group does.

**Fix.** That rule leaves added groups out, since `--create` founds none.

**Test.** Only that check's script, on real processes. The project has none of its own yet.

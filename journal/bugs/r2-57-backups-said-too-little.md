# A backup left its tokens out in silence, and a newer one was called damaged

**Found by** an independent check of upgrades and backups.

**Cause.** Before cluster version 22 a backup has no tokens, so that the previous program can read it, and nothing said so. And the reader took any section that it could not parse for damage, though its checksum was right.

**Fix.** `backup` says that the file will have no tokens. Such a section is said to be from a newer Leaseflow.

**Tests.** `a_backup_that_can_have_no_tokens_says_so`, `a_sound_section_of_an_unknown_kind_is_called_newer`.

# Starting the archive again shortened its history

**Found by** an independent check of the archive.

**How it showed.** `archive start` with no `--keep` turned 365 days into 30.

**Cause.** The default was the command's, and a stop forgot the setting.

**Fix.** `archive.json` has the setting, and a start with none takes that. An earlier release's stopped archive says nothing, so it keeps back to its oldest base, and at least 30 days.

**Cost.** A field in `archive.json`, which earlier releases pass over.

**Tests.** `an_archive_that_is_started_again_keeps_as_much_and_shows_when_it_was_away`.

# A shorter archive passed for the whole

**Found by** an independent check of the archive.

**How it showed.** A restore succeeded with a tenth of the payments after a link was repointed, after a failed `stat`, or with the last cuts gone. `archive start` with the mount away left a hole that no status showed.

**Cause.** The library resolved links once, and left out of a listing what it could not `stat`. Starting made an archive wherever there was none. Nothing named the last cut of one that was not stopped.

**Fix.** Each call follows the path afresh, and folders are listed with `read_dir`. An archive that is on is never made again in a folder. The head names the last cut, and a head that has gone back starts an audit at once.

**Cost.** A restore of the latest time needs both head objects, or else `--to`. An archive that is put back whole after its cluster has ended still passes: it is, byte for byte, one that ended earlier.

**Tests.** `a_link_that_is_pointed_at_an_earlier_copy_is_followed_and_that_copy_is_made_whole`, `an_archive_that_is_away_offers_no_time_and_is_not_made_again_by_starting_it`, `a_listing_is_whole_or_fails_and_a_patient_reader_waits_for_it` and `an_archive_that_was_never_stopped_does_not_pass_for_whole_without_its_end`.

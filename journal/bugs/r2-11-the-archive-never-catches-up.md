# The archive never caught up on a slow link, or with 300 workers

**Found by** an independent check of the archive, and a run on many machines.

**How it showed.** A segment that needed 50 s was cut off at 30 s, for ever. At 300 workers the lag grew without end.

**Cause.** The library gives each request 30 s in all. The oldest worker asked for one object for each segment of each cut.

**Fix.** A download fails only after 30 s of silence. An upload's progress cannot be seen, so its time goes by its size, and doubles when it runs out, up to what 1 kB a second would need. Doubling from 30 s was tried first, and had not caught up after 150 s. [Portions are reported to the store](../archive.md).

**Cost.** A large upload to a server that hangs is given up after two minutes or more, and not after 30 s. The meta shard holds up to 4 MiB more, from cluster version 23.

**Tests.** `an_object_that_takes_minutes_gets_through_and_a_small_one_that_hangs_is_given_up`, `cuts_that_wait_keep_only_so_many_portions_and_name_the_segments_that_have_the_rest`, and the simulation `with_the_archive_on_every_cut_is_whole_and_consistent`.

# `archive stop` dropped the backlog of a primary that was yielding

**Found by** an independent check of the promotion handshake, which had brought it in.

**How it showed.** The command was run at a primary that said `replaced` but was still uploading. Its standby opened with 294 of 1,043 acknowledged payments.

**Cause.** The store refused the command only in a closed stage, and a yielding primary keeps its stage open so that its tenures can upload.

**Fix.** A worker refuses it once the cluster is replaced, before it marks the archive's end. From cluster version 23 the store does too, which covers a command that began before the claim.

**Cost.** One more read of the view for each `archive stop`.

**Test.** `the_archive_of_a_primary_that_is_yielding_cannot_be_stopped`.

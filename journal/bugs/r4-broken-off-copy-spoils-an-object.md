# A second copy that was broken off spoiled an object of the archive

**What happened.** On 300 workers, with MinIO on 20 machines, a base of 2 billion keys was complete but for one page, which was missing. The check before a base is published noticed, ended the timeline and began again. A segment could have gone the same way.
No release had the bug: it came with [sending a late write again](../archive-lag.md).

**The cause.** The servers' disks showed it. The first copy had reached all four drives of its set. The second began to replace it 0.2 s later, and was dropped because the first had answered. Two drives then had the second copy and two the first, so neither had a quorum.
We had assumed that a write is whole or nothing, whenever its sender hangs up.

**The fix.** A write that loses is left to finish, within its own time limit. A late second copy of a write is therefore not replaced by a third, or a slow link would fill with them.
The test is `a_write_that_loses_to_its_copy_is_not_broken_off`.

**What is left.** On such a server, a worker that dies or times out in those few milliseconds of a second copy can still spoil the object, as it could when it sent a write again after a timeout. The archive's audits find that, and report a gap.
Conditional writes would close it, but a damaged object must still be replaceable, and we did not try that [until later](r5-2-second-copy-replaces-an-object.md).

# A live worker that was fenced made a gap

**Who found it.** An independent check of the archive, and again a check of the known issues.

**How it showed.** In an outage of the bucket, a worker with 8 MiB to upload was paused for 5 s. The feed lacked all 160 of its commits.

**The cause.** A backlog of over 4 MiB was trimmed from the journal after 10 s, so the end of its tenure lost it.

**The fix.** The rule by age is gone. A journal keeps up to 128 MiB for as long as the timeline lasts.

**What it cost.** Journals are in the store nodes' memory, so a long outage can take 128 MiB for each worker on each replica. A failover in such an outage reads that much.

**What is left.** Between 128 and 256 MiB a fence still makes a gap. Keeping all 256 MiB in the journal would close that, but would double the memory that an outage of the bucket takes from the store, and a store that runs out stops payments.
The other way is for the store to wait for a fenced worker that lives, and we had no time for that.

**Tests.** `a_backlog_stays_in_the_journal_however_old_it_is`. Three tests of promotions relied on the rule by age to expose 6 MB. They now lower the bound instead, and assert that the backlog is exposed.

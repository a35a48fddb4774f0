# A slow read that overlapped a purge was taken for corruption

## How it showed

A leader read old entries for a follower, and one read took seconds while an import went on. The node called its log corrupt, and stopped. Its next start found nothing wrong.

## Cause

raft-engine 0.4.2 looks up where a page of entries is, drops its lock, and then reads. If a purge moves those entries and frees their file meanwhile, it answers `Corruption`.

## Fix

A read that fails is made again if either queue's first file has changed since it began. Real damage fails again once no purge overlaps it.
A lock around reads and purges would also do, but one slow read would then hold up every purge. The crate's version is pinned, since the store parses its files.

## Test

`a_slow_read_that_overlaps_a_purge_is_made_again` holds one read while the log is purged.

## Cost

Two uncontended locks for each page that is read from the disk.

# RocksDB's own log grew for as long as a node ran

## How it showed

It was found in looking for siblings of [bug 32](32-log-grows-until-restart.md). Under repeated imports, the files named `LOG` in a node's tables
grew by 3.7 MB in a minute, which is 5 GB a day. Nothing but restarts gave that back.

## Cause

RocksDB describes every flush and merge there, and begins a new file only when the table is opened.

## Fix

It now logs only warnings and errors. It could also change files by size, but if it cannot open the next, as when descriptors are short, it is left with a closed one.

## Test

`rocksdbs_own_log_does_not_grow_with_use`, in `crates/store-node/src/table/tests.rs`, failed without the fix.

## Cost

Those files no longer describe flushes and merges.

# 40. A dead store node whose name was slow to look up stopped a crowded store

## How it showed

One of three nodes died, and lookups of its name went unanswered. Within a minute neither healthy node could claim a cold key.

## Cause

tokio looks a name up in its pool of blocking threads, and cannot cancel that. Each dial gave up after a second, but its lookup kept a thread for 20 s.
A gateway's dials so filled the 12 threads that read rows for claims. A worker's dials to its peers and to PostgreSQL did the same to its own pool.

## Fix

All three dial through `leaseflow_net::names`. A name has one lookup at a time, on a thread of its own, which its callers share. An answer is kept for a
second, and a failure not at all. It is [used for longer](new-name-server-stops-the-store.md) only while lookups fail or are slow.

## Test

`abandoned_lookups_of_a_slow_name_hold_up_no_other_work`, in `crates/net/src/names.rs`. With a lookup in the pool for each call, as tokio does it, it
fails with "other work waited for the dead name".

## Cost

A name that has moved is noticed up to a second later.

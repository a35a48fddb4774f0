# If most workers could not commit, none was fenced

## How it showed

Three of four workers lost their own packets of over 1,500 bytes. They renewed, and could not commit. In 70 s none was fenced, and the fourth never got one of their keys.

## Cause

The membership service takes stalls of most workers for an outage of the store, and excuses them all. It cannot tell more: a worker that reports no stall may only be idle.

## Fix

A worker ends its own tenure when an append fails, if none has got on for five leases, and the store has answered its renewals all that time. That is as long as the membership service
ever waits for a worker whose calls fail, so no grace period is cut short. The built-in store fails no call while it is only busy, and in an outage of all of it the time does not run.
The next tenure is [on trial](new-worker-that-cannot-commit-stalls-the-rest.md). If that runs out unanswered, and it stalls again within 20 s, it waits for only one lease.

## Test

`workers_that_renew_but_cannot_commit_give_up_their_keys_though_they_are_most`, in `crates/engine/src/scripts/rejoining.rs`. Without the fix, no tenure ended.
Two others there show that a busy journal and an outage end none. On real processes, the fourth worker had the keys after 11 s, and from then on for all but up to 3 s in every 23.

## Cost

If the journals of most workers are out for over five leases while the membership service is not, those workers lose their caches, as a few always did.
Their keys wait for the journals either way, and they serve other keys from a journal group that is well. No format has changed.
On PostgreSQL, a primary that is far behind fails calls too, so a deep overload may end a tenure.

The same workers could also [outvote a healthy one](new-bad-links-outvote-a-healthy-worker.md).

# A worker's clients could take the descriptors that it needed to reach the store

## How it showed

With its limit filled by idle HTTP connections, a worker could not dial a store node that had restarted, and answered no request again.

## Cause

Its ports were bounded by fixed counts, 16,384 and 4,096, whatever the limit on open files. Callers at its peer port who said nothing also counted.

## Fix

Clients get half of the descriptors at most, and any more wait in the kernel. The peer port is now the store's kind of listener, which keeps the top
quarter for the process itself, and evicts callers who have not said who they are.

## Test

`a_workers_clients_leave_it_room_to_dial_the_store`, in `crates/cli/tests/end_to_end/shortages.rs`. Without the fix it gave up waiting for an outcome.

## Cost

With a limit below 32,768, a worker takes fewer clients at once.

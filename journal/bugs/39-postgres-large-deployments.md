# 39. On PostgreSQL, after eight large deploys, a restart left the cluster down for good

## How it showed

Four workers on a link of 100 Mbit/s restarted together, and none ever served again. Nothing could be deployed to make it better.

## Cause

Code was part of the meta log and its checkpoint. So each new connection fetched the last eight bundles, up to 32 MiB, in one call that was abandoned after 4 s and begun again.

## Fix

Code has a table of its own, and the log has a reference to it. A worker fetches only the bundle that it wants, 64 KiB to a call,
and not on the connection that renews its tenure. A row is written in the commit that logs its request, and deleted by a later deployer whose replay shows that it is unused.

The upload is one call, which [may take as long as its bytes keep moving](../../crates/postgres/src/connection/transfer.rs). While it had 4 s, a bundle of 3.8 MB never crossed a link of 4 Mbit/s. It now takes 18 s.

## Test

`a_worker_that_connects_fetches_no_code_that_it_did_not_ask_for` in `crates/postgres/tests/postgres/code.rs`. Without the fix a newcomer was sent 4 MiB. `code_is_deleted_once_no_deployment_has_it` checks the deleting.

## Cost

The schema changed. The largest bundle takes 64 round trips to fetch, each with a barrier.

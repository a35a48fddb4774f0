# 21. Over HTTP/1.0, an export that was cut looked whole

## How it showed

An export that gave way to a backup ended with a 200, well-formed lines, and only some of the keys.

## Cause

A failure is shown by leaving out the last chunk, and HTTP/1.0, which some proxies speak, has no chunks.

## Fix

Exports, backups and dead letters are refused over HTTP/1.0, before they take a snapshot.

## Test

`no_stream_is_sent_over_http_1_0_where_a_cut_would_not_show` in `crates/cli/tests/end_to_end/transfer.rs`. Without the fix it got 200.

## Cost

A proxy in front of these calls must speak HTTP/1.1.

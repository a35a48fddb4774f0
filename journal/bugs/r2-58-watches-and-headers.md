# Watches crowded out payments, and 101 headers got no JSON

## How it showed

An independent stress test put 5,000 watches of a 40 KB result on a connection that also paid. At each change, some committed payments were answered `unknown`. It also found that a call with 101 short headers got a bare 431.

## Cause

All answers had the same mark in a connection's outbox. The HTTP library reads 100 headers unless told otherwise.

## Fix

Watches' answers stop at half of each mark, and an answer of up to 1 KiB is never replaced.

256 headers are served, and up to 6,500 are refused in JSON. 64 KiB could hold three times as many. But by a reading of the library's table, names that were chosen to collide can make it panic from 6,554 on, which would stop the worker.

## Tests

`watches_leave_room_in_each_outbox_and_in_all_together` and `many_small_headers_are_served_and_too_many_are_refused_in_json`.

## Cost

A crowd of watches is told `overloaded` sooner. Off the fast path, each request's head takes two more allocations.

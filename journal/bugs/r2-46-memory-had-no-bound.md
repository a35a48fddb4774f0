# Answers, idle connections and cuts had no bound

## How it showed

In an independent stress test, 16 readers of the feed took 7 GiB after an import of 300 MB. Each unread HTTP answer was kept for good. An idle connection kept the room of its largest answer or frame.

## Cause

Every reader built two whole cuts, and copied them. A standby and a restore built whole cuts too. Only batched connections counted their answers. The HTTP library copies bodies into a buffer that never shrinks, unless its socket has vectored writes.

## Fix

- HTTP answers [borrow](../budgets.md) from the same budget as batched ones, and sockets have vectored writes. A reader of frames frees its buffer after a large one.
- A segment is checked in one streaming pass, which notes its blocks. The feed merges 2 MiB of them at a time. Those beyond an allowance are fetched again by range, and must have the same hash.
- A load takes a large cut in pieces of 32 MiB. All have one version, so a first pass finds which piece has each key's last write.
- A stream that loses its turn has its connection closed, since nothing polls it to free its pages.

Sharing whole cuts among readers was the other way. Readers at different places would still have needed one each.

## Tests

`under_every_load_at_once_a_worker_keeps_to_its_memory_and_payments_go_on`, `an_idle_connection_keeps_nothing_of_its_largest_call_or_answer`, `a_large_cut_comes_in_small_pieces_and_in_order_from_any_cursor` and `a_large_cut_comes_in_pieces_that_have_each_keys_last_write_once`.

## Cost

The feed decodes each transaction twice. It fetches a cut twice beyond its first 4 MiB as stored, and a load does beyond 16 MiB, or three times if the cut has several pieces.

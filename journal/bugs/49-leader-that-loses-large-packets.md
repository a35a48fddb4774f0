# 49. A leader whose large packets were lost was never replaced or named

## How it showed

With one store node's packets of over 1,500 bytes dropped, keys with large values could not be read for as long as that lasted. `status` called the node ready.

## Cause

The failure detector went by probes of a few bytes, which got through.

## Fix

One probe in ten, and the first on each connection, carries 9,000 bytes, which fill even a jumbo frame. The answer echoes them, so both directions are tried.
A lost one holds up its connection, and the next connection begins with another, so the node stays late. It is still compared with the median node.

## Test

`a_leader_whose_large_packets_are_lost_gives_way`, in `crates/store/src/simulation/gray_failures.rs`. Without the fix, it kept every group.

## Cost

9 KB a second each way between each process and each store node, or a quarter of that in a large crowd. A probe has a new field.

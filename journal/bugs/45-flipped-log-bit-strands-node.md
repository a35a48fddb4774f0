# 45. One flipped bit in an unchecked field of the log left a node out for good

## How it showed

A bit in a file's alignment aborted the process at every start. One in a batch's compression type gave an error that counted as
passing, and was tried again for ever. Two sound peers were at hand.

## Cause

Neither field has a checksum, and raft-engine takes a size to allocate from each.

## Fix

Here neither ever varies, so both are checked before raft-engine reads a file, and anything else is damage. No more of its errors
count as damage than before. A newest file whose header never reached the disk is given one, since raft-engine would have begun it
again in its older, unsigned format.

## Test

In `crates/store-node/src/folder/log_faults.rs`, `a_flipped_bit_in_the_header_of_a_file_is_damage` and
`a_flipped_compression_type_is_damage` both failed without the fix.

## Cost

A start reads each batch's header once more, on the threads that then replay the file.

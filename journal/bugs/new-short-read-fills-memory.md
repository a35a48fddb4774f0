# A short call could make a store node allocate without bound

## How it showed

A read of 60 KB, which named one key of 60 KB 20,000 times, took a leader from 40 MiB to 4.2 GiB before it said that the reply was too large.
One of 20 MB, which named ten million keys, took 1.4 GiB just to decode, and was logged for every replica to decode.

## Cause

Only the length of a frame was bounded. A key may take two bytes there, 64 once decoded, and half a megabyte in the reply.

## Fix

A claim or a read that names over 1,024 keys is malformed, and decoding it stops there. Workers name at most 128.
Other lists, such as a write-back's, give no reply for each item, and are still bounded only by their frame.

## Test

`a_call_that_names_too_many_keys_is_not_carried_out`, in `crates/store/src/simulation/garbage.rs`. Without the fix, all were read.

## Cost

None. The encoding is the same.

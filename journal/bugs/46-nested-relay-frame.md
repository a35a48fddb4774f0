# 46. A nested relay frame overflowed a worker's stack

## How it showed

One frame of 900 KB at a worker's peer port killed the process. It took an open cluster, or a node's key.

## Cause

`Message::Relayed` held a `Message`, and postcard does not bound its depth.

## Fix

It holds the message's bytes, which only its last receiver decodes. A relay found inside is ignored. We found no other type on a wire that holds itself.

## Test

`relays_within_relays_take_no_stack`, in `crates/engine/src/peers/mod.rs`. Without the fix it overflows its stack.

## Cost

The protocol between workers has changed. A message on a detour is copied once more.

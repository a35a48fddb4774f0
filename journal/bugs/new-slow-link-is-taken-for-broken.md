# A link that was only slow was taken for broken

## How it showed

The holder of some hot keys had [a round trip of 0.6 to 1.2 s](new-slow-worker-keeps-hot-keys.md). The others' requests without ids ended as `unknown`, with `the link to the worker that was running it broke`.
The logs said that a link was broken, and 20 to 160 ms later that it worked again.

## Cause

A worker that ignores a ping is also pinged through a third. Any answer that came that way, after 200 ms with no direct one, had the link declared broken, and every forward that had taken it given up.
But both ways cross a slow worker's own link, and either answer may come first.

## Fix

A pong gives back its ping's time. A link is broken only once it has been silent for three times as long as the relayed ping took.

## Test

`a_link_that_is_only_slow_is_not_taken_for_broken`, in `crates/engine/src/scripts/links.rs`. Without the fix, the request ended as `unknown`.
`a_broken_link_is_got_round_though_the_way_through_the_third_is_slow` guards it.

## Cost

The protocol between workers is now 13. If the way through the third takes over 100 ms, a link that is really broken is got round later: after three of those round trips.

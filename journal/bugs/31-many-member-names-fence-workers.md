# 31. One request with many different member names fenced every worker that it was sent to

## How it showed

Arguments such as `[{"ann":1},{"bob":1},…]`, within 1 MiB, took over 2 s to parse, and the worker's lease ran out.
Stored values of that shape aborted for the CPU limit.

## Cause

QuickJS grows its table of shapes only when it makes an empty one, and not when `add_property` clones one. Our reader keeps the
empty shape alive, so the table never grew, and parsing was quadratic. And parsing had 2 s, as long as a lease, on the thread that renews.

## Fix

The table grows for clones too. It is also given room before the heap is sealed, since a resize writes to every shape's page.

For `keys` parsing now has 200 ms. That is only a hint, and is skipped if that is too little. A run whose arguments are
over 64 KiB always goes to an executor's thread, as does one with many escrows to merge. Every run keeps its 2 s. At first smaller ones had 200 ms, which
no pause or wait for a core counts against, but which could only ever abort a legal request for good. Their size is what keeps them short.
A part that runs inline also checked its time slice only between jobs. It now does so before it starts a run over, and between reconnaissance runs.

## Test

In `crates/runtime/tests/runtime/limits.rs`, `objects_of_many_shapes_are_parsed_within_the_usual_limits` has arguments that took 18 s,
and `a_hint_is_given_up_if_its_arguments_are_slow_to_parse` got a hint. `a_run_with_large_arguments_does_not_hold_the_networks_thread`, in
`crates/worker/tests/worker/cluster.rs`, saw the whole run on that thread. `a_part_whose_time_is_up_does_not_start_a_run_over`, in
`crates/engine/src/scripts/limits.rs`, saw five runs. `a_part_whose_time_is_up_makes_no_more_reconnaissance_runs` is beside it, and saw 47. `a_run_has_as_long_to_parse_small_arguments_as_large_ones` was aborted with the first fix.

## Cost

A request of over 64 KiB crosses threads even at an idle worker.

# One flow's limit refused other work, and hot keys piled up

**Found by** benchmarks: `steady` at 200,000 stalled for up to 5 s in five runs of nine, and loads with hot keys collapsed on a crowded machine.

**Causes and fixes.**

| Cause | Now |
|---|---|
| Intake tells requests with no hot key by their workflow. Once that small flow had a limit, its quota refused every ride. | A workflow has a quota only after 32 of its requests in a row were of that flow. A key has none under a misleading clue. |
| A worker that a full holder had refused kept that limit when it became the holder, and refused work while idle. | The limit ends when one of the flow's jobs starts there. |
| Old routes made circles, and four hops later the job escalated. | A route that points back at the sender, or past a third hop, is dropped. |
| One escalated job at each end gave a key to the older tenure for good. A busy key always has one. | It takes most of the key's jobs. A job with a split key escalates only after eight detours. |
| Only a split value's home retracted routes, so its last home kept all its work. | A worker with a crowded portion retracts too. |
| Clients were advised to go to a worker that was leaving, which refused them. Its keys left apart from those that led them. | No such advice is given, and they leave together. |

Each is shown in a script. We never caught the first in a stall at 200,000, so it is not proved to have been their cause.

**Cost.** A workflow with both hot and cold keys has its excess parsed before it is refused.

**Tests.** In the engine's scripts: `detours.rs`, the last two of `restarts.rs`, the last of `split_values.rs`, `a_workflow_is_turned_away_before_it_is_parsed_only_if_its_hot_keys_would_not_suffer`,
`a_flooded_key_is_not_told_by_a_value_that_other_keys_requests_have_too` and `a_worker_that_takes_over_a_flooded_key_is_not_held_to_what_its_last_holder_could_do`.

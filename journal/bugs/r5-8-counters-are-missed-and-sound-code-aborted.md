# Counters in a module were missed, and sound code was aborted

**Found** by an independent check of the core.

**How it showed.** Ten orders all committed as `order:1` when the run also wrote a key with a UUID, and ten mails said "Invoice 1" when the text also had a balance. The other way round, a count under `tx`, a `/g` pattern that matched, and a cached record with a guard were each aborted for good, and `++this.legs` on a new object failed the deploy.

**Cause.** The check guessed whether a change to the module mattered, from what a second run did.

**Fix.** [Own code may change nothing](../module-state.md), unless that is allowed by name. The deploy says so first. The guesses remain only for packages, with these mended:

| Case | Now |
|---|---|
| A name was paired with its sibling, which began the same way | Names with the same punctuation are paired in the order of their writes. |
| Only a number could follow both a key and the module | So can a text with digits. |
| Rehearsals shared one `tx` and one id | Each has a new `tx`, and a count must carry over to another id. |
| A neighbour's run left a copy of a key in a cache | That is excused if the neighbour's writes to keys have the same effect. |

**Cost.** A cache in own code needs one line of allowance. Code from cluster version 26 keeps its verdicts, right and wrong, until it is deployed again.

**Tests.** `crates/runtime/tests/runtime/state.rs`, `a_counter_is_found_beside_a_random_name_and_in_a_text_with_a_balance`, and `a_modules_state_has_the_previous_releases_rules_until_the_upgrade_is_finalized`.

# The field's words

**Problem.** The glossary had grown to 86 terms, and the code had some 60 more. A reader who knew Raft and databases
had to learn that a *fact* was an after-image and a *jury* a set of probers before any module made sense. Comments named
no technique, so nothing could be looked up.

**Decision.** Where the field has a word, use it. The glossary keeps about 30 terms. Nothing on disk or on the wire
changed, so JSON still says `verdict` and `cut`, and PostgreSQL's columns `past_cut` and `past_value`.

Earlier entries of this journal keep the words of their time:

| Then | Now | Then | Now |
|---|---|---|---|
| fact | after-image | roster | membership service |
| past | before-image | verdict | expiry reason |
| cut | snapshot epoch | slack | grace period |
| token | fencing token | jury | probers |
| ask | lease request | settlement | redo |
| lead | last known record | keeper | replay queue |
| share, recall | read lease, revoke | portion | escrow |
| anchor, pull | hottest key, weight | rehearsal | reconnaissance run |
| setback, rally | restart, escalation | clue | argument hash |
| courtesy | quantum | courier | relay |
| chart | placement map | territory | key range |
| gate | startup check | parcel | chunk |
| seating | Raft membership | shredder | paced deletion |

*Sharer* stayed, since cache coherence has it. So did *tenure*: *session* and *epoch* each mean something else here.

**What went wrong.** The rename was a script, so that work in progress could be carried over it. That was safe for
identifiers, which the compiler checks, but not for prose: "whatever its past" became "whatever its before-image". Comments and docs
were read over by hand, and the journal was put back as it was. Longer names also cost about 300 lines of wrapping.

## An assertion for each rule

Each of [the rules](../docs/internals/architecture.md#the-rules) that one process can check is asserted where it must hold, in production
too. A worker that stops costs a failover, and one that carries on may cost money. Each compares a process's own state with
itself, or repeats a check that input has already passed, so that no message can trip one.

They would also catch most [planted bugs](../tools/planted/bugs.toml) before the simulator's checks could, and those checks would
then go untried. So the copy that bugs are planted in has them switched off.

## Layout

`crates/` is the product and `tools/` checks it. `wire`, `tls` and `access` were three crates of under 900 lines each, and are now `net`.
The price is that the Rust client's build includes an HTTP server that it never starts. `cluster` stayed in `crates/`, since it is
`leaseflow cluster up`.

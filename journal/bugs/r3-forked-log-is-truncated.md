# A leader truncated committed entries of a forked log, before the fork was found

## How it showed

A node that returned with another history than its group's panicked with "a log only grows at its end", once in about 15 runs of `Lab::fork` in `crates/cli/tests/end_to_end/forks.rs`.
The first guess was that the assertion was too strict. It was right, and the panic was the lesser half of the bug: by then Raft had dropped writes that only that node had, and it could do so with no panic.

## Cause

A follower checks each id that a leader names against its own last commit: in one log, ids and indexes rise together. That misses an entry of an earlier term at an earlier index.
The node that was away may well have committed in a later term than the one in which the others then went on. The check caught the fork only once a message reached that commit's index, or an entry of a still later term.

Until then the messages went to Raft. After a start, Raft knows only of the commits that its table has, and takes later entries for uncommitted:

| The leader's message begins | Raft |
|---|---|
| After the last entry that the table has | Finds a conflict, and truncates the log there. The replica stops a moment later, without those writes. |
| At or before that entry | Takes the earlier entries for its own, truncates the rest, and appends an entry of an earlier term after them. That is the panic. |

## Fix

A follower also [compares each id with its own entry at that index](../../crates/store/src/raft/log/commit_index.rs), if it knows that entry to be committed. The log's index has the last entry of each leader, so no disk is read.
A log that has another entry there cannot have the follower's last commit either, so this finds no new forks. It finds them before Raft acts.

| Option | Why not |
|---|---|
| Relax the assertion | The writes would be lost in silence. |
| Tell Raft at each start how far the log is committed | The truncation would end, but Raft would tell the leader that entries match which it has never seen. |

## Test

`a_leader_that_probes_a_forked_log_truncates_no_committed_entry` and `a_forked_log_takes_no_entry_of_an_earlier_term_after_its_own`, one for each row above.

## Cost

One more lock of the log for each id that a follower checks. Ids after its last commit, which are nearly all, need no search.

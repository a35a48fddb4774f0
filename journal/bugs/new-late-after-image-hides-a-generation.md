# A late after-image hid a generation's row from scans and splits

## How it showed

An independent check found it by reading, and then by a test. Of 2,000 keys in a generation, a quarter were sent their grants again, and a scan gave 1,500.
Backups, exports and an archive's bases are scans. A split reads its pages in the same way, so there the loss would have lasted. No release had generations.

## Cause

The buffer *puts* a key's first change if the key is not in the filter of the mutable part, and merges any other. A scan took a put for the row, whatever the table had.
That was right until there were generations, whose keys leave that filter when it is made again, as at a restart.

So it took an old after-image, with a token that the low-water mark had not passed, and a scan before the next checkpoint. A quiet client's resend to a leader that has just restarted is one.
Claims, reads, listings and checkpoints all compared the stamps.

## Fix

A scan [compares them too](../../crates/store/src/storage/table/changes.rs).

## Test

`a_late_after_image_hides_no_row_of_a_generation_from_a_scan`, with a planted bug. The tests of the state machine against its model had no generations, and those of generations had no buffer.
`late_after_images_change_no_answer_while_rows_go_to_generations` now has both, and a mark that is raised as by a load.

## What else that check tried

- Eighty fresh seeds each of the simulations of soft claims, gateways, moves, spreading and upgrades, sixty of healing, and 300 of faults. All passed.
- `verify --tls` with ten faults of store leaders, at a load of up to 230 on 32 cores. Every promise held.
- `stores replace` had taken over 100 s in a test, at a load of 120. It had moved eight of nine groups, and replicas were taking over 200 ms to answer their leaders.
  Side by side on four busy cores, 679eb3a4 reshaped its store in 42 s and 82b3ca41 in 38 s. On one core, neither did in 100 s. So it was starved, and by nothing new.

# 15. `backup` to a link or a pipe said "saved", and wrote nothing there

## How it showed

A link to the backup volume became a local file, and the copy on the volume stayed old. `backup /dev/stdout` as root replaced that link.
`export` and `backup -` also exited with 0 when standard output was closed.

## Cause

The finished file was renamed over its name, whatever that was. And Rust's runtime opens `/dev/null` in place of a closed standard output.

## Fix

Links are followed first. A file at the end of them is replaced as before, and anything else, or an open descriptor, is streamed to and checked on the way.
Standard output is looked at before `main`, and the commands that exist to print refuse one that cannot be written.
A descriptor that is open on a file with data is refused, since the new backup went behind the old one, which is all that a restore read.

## Test

`a_backup_reaches_whatever_its_name_stands_for_or_fails` in `crates/cli/tests/end_to_end/backup.rs`. Without the fix its first nine cases all failed.

## Cost

None

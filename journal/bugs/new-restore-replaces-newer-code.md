# `restore` replaced code that was deployed just as it sent its own

## How it showed

A restore's deploy was held up on its way, and meanwhile an operator deployed a fix. Both commands exited with 0, and the backup's code was served.

## Cause

The restore looked for newer code once. Its deploy was then refused for naming the wrong predecessor, and the client sent it again over the new one, as is right for `deploy`.

## Fix

It deploys only over the deployment that it has looked at, and looks again if that is refused.

## Test

`code_that_is_deployed_while_the_backups_is_on_its_way_stays`, in `crates/cli/tests/end_to_end/restore.rs`. Without the fix the backup's was current.

## Cost

None.

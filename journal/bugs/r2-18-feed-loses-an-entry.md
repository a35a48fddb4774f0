# The feed lost an entry of a collection

## How it showed

An independent check of a record of requests deleted an entry that was not there, and then put it from another worker. The feed had the two in the other order, so its reader ended without the entry. No fault was needed.

## Cause

The feed sorts by Lamport time, and only a write raises a key's time. An update that changed nothing did not write its leaf, yet was in the feed. A put of the value that an entry already had could be overtaken by a delete in the same way.

## Fix

Every update writes its leaf, as a put of a plain key always does. That deleted a special case. Leaving such updates out of the feed would also have been right, but readers would have seen fewer lines than before.

An update that changes nothing now journals a leaf, of 2 KiB at most unless one entry is larger.

## Test

`a_put_or_a_delete_that_changes_nothing_still_writes_its_leaf`, in `crates/engine/src/layers/collections/tests.rs`.

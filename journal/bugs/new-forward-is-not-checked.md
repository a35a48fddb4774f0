# A forwarded request that was malformed crashed the worker that ran it

## How it showed

A proxy changed one number in some of the frames between workers. Workers aborted with `a submission has been checked`.

## Cause

A request is checked where it enters, and running it takes that for granted. One that another worker sent on was only decoded.

## Fix

Its id, its step of a queue, and its batch of an import or a restore are checked again, and it is refused if they are malformed.

Workers still trust each other about what a key holds. When the proxy changed the value of a queue's key in a grant, or a pointer in a
step, that was committed. Every worker that then read it stopped on a broken invariant, again after each restart. No node sends such a frame, and TLS keeps
others from doing so. To survive it, every step would need a way to fail, and some lies would still pass for the truth.

## Test

`a_forward_that_no_worker_would_have_sent_is_refused`, in `crates/engine/src/scripts/links.rs`. Without the fix, the worker panicked.

## Cost

A batch or a step that is forwarded is parsed once more.

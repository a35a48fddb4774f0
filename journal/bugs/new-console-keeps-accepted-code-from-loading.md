# With `--log-console`, a deployment that was accepted might never load

## How it showed

A sibling of [48](48-accepted-deployment-cannot-be-loaded.md). A module passed a very deep object to `console.log` at its top level. It was accepted and stored, but no worker with `--log-console` could load it,
and one that restarted was never ready. A very large object does the same. `dev` always logs.

## Cause

The trial drops console output, and so never turns those values into text. That can take any amount of stack or memory.

## Fix

A load that fails with a console is made again without one, as in the trial, and a line says why. Its workflows' output is still logged.

## Test

`a_module_that_loads_with_no_console_loads_with_one`, in `crates/runtime/tests/runtime/workflows.rs`. It failed to load.

## Cost

Such a module is loaded twice. So is one that fails for another reason, in the testbed.

# Closing a Python client took a timeout for each loop

## How it showed

An independent check of the clients found it by reading.

## Cause

The last acknowledgements were sent one loop after another, and again as each loop ended.

## Fix

They are sent together, and forgotten after that try.

## Cost

None.

## Test

`test_closing_sends_the_acknowledgements_of_all_loops_together`.

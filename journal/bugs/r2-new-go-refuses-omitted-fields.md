# Go refused arguments for a field that is not sent

## How it showed

An independent check of the clients found it by reading.

## Cause

The check for what JSON would lose looked into fields that `omitzero` leaves out.

## Fix

It passes over those, if the version of Go heeds that tag.

## Cost

A tag is read for each field of the arguments.

## Test

`TestAFieldThatIsOmittedAsZeroLosesNothing`.

# `each` skipped keys on a cluster that was about to open

## How it showed

An independent check of the clients began `each` in the last seconds of a restore, and of a promotion. It said that it was done, with up to 867 of 900 keys left out.

## Cause

A closed cluster lists what it has so far, while runs wait until it opens.

## Fix

`each` first reads a key, which waits until the cluster is open, or fails.

## Test

`each_does_not_take_a_closed_clusters_keys_for_all_that_there_are`.

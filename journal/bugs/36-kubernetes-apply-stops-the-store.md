# 36. On Kubernetes, an `apply` while store pod 0 or 1 was down stopped the store

## How it showed

By reading. The steps for adding a node in place of a dead one began with such an `apply`.

## Cause

With `podManagementPolicy: Parallel`, a rolling update deletes the highest pod without waiting for the others to be ready, and ignores the disruption budget.
That left one replica of three. The new pod has no marker, so it then waited for the dead node.

## Fix

The StatefulSet has `updateStrategy: OnDelete`. The docs have a loop that deletes a pod only while all are ready, and steps for replacing a dead node that
restart no live one. `OrderedReady` would deadlock a full restart.

## Test

`docs/tests/kubernetes.test.js` checks the manifest and the page, and was seen to fail with either one as it was. Nothing was run under Kubernetes itself.

## Cost

An upgrade of the store takes one more step.

# Other files on one disk relaxed the zone limit of the cluster

Found by a model testing the fixes.

## Symptom

When another program filled the disk of the placement controller, copies left a small zone that had space.

## Cause

The estimate of the required capacity applied that node's usable share to all nodes.

## Fix

The space ledger gives the median share of all nodes.

## Cost

Other files that fill only the small zone are not seen. Under a ledger of an earlier release, the estimate is unknown.

## Test

`TestUsableShareIgnoresOneDiskThatOtherFilesHaveFilled` in `internal/cluster/space`.

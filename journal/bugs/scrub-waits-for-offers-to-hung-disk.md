# A scrub waited for offers to a node with a hung disk

Found by a model testing the fixes for disk faults.

## Symptom

With one hung disk and a few new writes, `cluster scrub` took two minutes instead of 23 s.

## Cause

The offers of the spares ended only with their timeout, and a scrub waits for every partition's repair task.

## Fix

An offer ends when its owner's store becomes unavailable. The spare keeps its copies.

## Cost

None.

## Test

`TestOfferEndsWhenTheDiskOfItsOwnerStalls` in `internal/data/repair`.

# A rebuilt hash index hid lost packs

Found by a model testing the fixes for disk faults.

## Symptom

Three stopped nodes each lost a pack and the hash index. After their start the status was `healthy`, and a scrub found over 100 lost blocks.

## Cause

The index is the only evidence of a missing pack, and a rebuild recorded no loss.

## Fix

A recovery with a missing, corrupt or outdated index counts as a loss. A second tester showed that the first version missed a store without a label, and an index from an earlier run.
A clean stop now records its checkpoint in the labels.

## Cost

Three rebuilds before a repair has completed cause a check of all retained blocks.

## Test

`TestRebuiltIndexDoesNotHideAMissingPack` and `TestIndexFromBeforeTheLastStopIsALoss` in `internal/store/blockstore`.

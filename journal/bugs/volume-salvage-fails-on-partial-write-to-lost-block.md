# A partial write to a lost block kept the log from being published

Found by a model testing operator tools.

## Symptom

After three lost disks, `volume salvage` and every restore failed with `block not found` for each volume that had 512-byte writes in its log.

## Cause

Destage needed the previous content of each partly written block, and had a fallback only for remote blocks.

## Fix

The write is published as a patch, also after a direct write whose block is lost. Reads of that block fail until all its bytes are written again; zeros are never substituted.
If an earlier patch is lost, the block is first mapped to a hash that no block has, so that no older bytes can reappear.
Both need the catalog to confirm that the root is still the published one, because a collected block is not found either.

## Cost

One catalog read for each part of a batch with a lost block.

## Test

`TestPartialWriteToALostBlockFailsOnlyItsReads` and `TestPartialWriteToALostPatchNeverExposesOlderBytes` in `internal/volumes/volume`.

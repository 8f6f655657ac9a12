# A catalog restore does not pin an arrival again

Found by a model testing operator tools.

## Symptom

A restore recovered a volume from a former peer. After writes and a collection, a second restore of the same backup lost it.

## Cause

Only a hydration added an arrival to the newest backup, and an import without a source has none.

## Fix

The merge pins such an arrival and its snapshots before it creates the volume, unless it lacks blocks.

## Cost

The backup retains those blocks, as documented.

## Test

`TestRestoreRetainsAnArrivalFromAFormerPeerForItsBackup`.

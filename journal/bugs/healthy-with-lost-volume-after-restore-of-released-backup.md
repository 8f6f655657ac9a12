# A released backup restored to `healthy` without its blocks

Found by a model testing operator tools.

## Symptom

After a clean stop and a restore from a backup that a newer one had released, the status was `healthy` although a collection had deleted blocks of a restored volume.

## Cause

Repair compares the holders with each other, and all of them lacked the blocks. Only three disk losses or crashes started a walk of the roots.

## Fix

Each node counts its store as lost once per catalog restore, which starts that walk.

## Cost

A restored cluster is not `healthy` until the walk ends.

## Test

`TestRestoredCatalogWhoseBlocksWereCollectedIsNeverHealthy` in `internal/data/repair`.

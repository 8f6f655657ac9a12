# `volume diff` listed equal blocks after a move

Found by a model testing clients and connectors.

## Symptom

After a partial write to a block that had not been pulled yet, the block was listed although its content was the same at both instants.

## Cause

Such a write is stored as a patch. The diff compared hashes, and a block with a patch has none for its content.

## Fix

The diff reads and compares each listed block that has a patch at either instant.

## Cost

Those blocks are read, which waits for the source if they are still remote.

## Test

`TestDiffComparesTheContentOfPatchedBlocks` in `internal/volumes/migration`.

# A hydration released its source before the check for lost blocks

Found by a model testing the fixes.

## Symptom

After three nodes returned with recent disk images, 41 to 52 blocks were lost under `healthy`, although the source had them.

## Cause

The walk that pulls lost blocks again was postponed by a minute, and nothing ordered the end of a hydration after any such walk.

## Fix

A hydration waits, before it releases its source, until fewer than three losses are unresolved and no walk is postponed. The postponed walk starts at once.

## Cost

After three crashes, the unreachable source of one move [delayed the release of all sources](unreachable-source-blocks-other-hydrations.md).

## Test

`TestSourceIsKeptUntilTheDestinationHasCheckedItsLosses` in `internal/volumes/migration`, and `TestPoolIsHealthyAfterAPowerLossBeforeItHasPulledTheRemoteBlocks` in `internal/data/repair`.

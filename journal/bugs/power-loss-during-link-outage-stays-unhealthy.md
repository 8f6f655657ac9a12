# After a power loss, a destination stayed unhealthy while the source of a move was away

Found by a model testing operator tools.

## Symptom

The status said that blocks may be lost, and `node remove` did not return, until the source was back. An earlier fix had caused this.

## Cause

A crash counts as a lost disk, and three losses need a conclusive walk. The walk cannot tell a lost block from one that was never pulled without asking the source.

## Fix

The catalog records which losses are only suspected. If fewer than three are certain, and every holder has answered, the walk is postponed with a warning, as the recount is.

## Cost

If three recent disk images have lost blocks of a hydrating volume, that shows only when its source answers.

## Test

`TestWalkAfterAPowerLossIsPostponedUntilTheSourceOfAMoveReturns` in `internal/data/repair`.

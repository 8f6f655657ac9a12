# Three crashes kept a destination unhealthy until it had pulled every block

Found by a model testing the core.

## Symptom

With all disks intact, the status said that blocks may be lost and drains waited, for as long as a slow link took to carry all remote blocks.

## Cause

The walk after three crashes pulled remote blocks, as the walk after three lost disks does.

## Fix

The first walk pulls no data. If blocks are remote, [the postponed walk](power-loss-during-link-outage-stays-unhealthy.md) pulls them under a warning.

## Cost

A second walk.

## Test

`TestPoolIsHealthyAfterAPowerLossBeforeItHasPulledTheRemoteBlocks` in `internal/data/repair`.

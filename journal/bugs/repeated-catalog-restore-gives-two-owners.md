# A repeated catalog restore gives two owners

Found by a model testing operator tools.

## Symptom

A volume arrived and left after the backup. The second restore of that backup made it attachable beside its owner.

## Cause

A repeated import stored the time of the restore as the move's start, and the nodes recorded that. The next restore dated the arrival by it, after the departure.

## Fix

A repeated import keeps the start time of the record that it merges, as does a rebuilt earlier move.

## Cost

None.

## Test

`TestRepeatedRestoreKeepsTheOrderOfMoves`.

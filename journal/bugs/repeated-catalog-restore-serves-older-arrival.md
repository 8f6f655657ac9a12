# A repeated catalog restore serves an older arrival

Found by a model testing operator tools.

## Symptom

After the second restore of one backup, volumes that had arrived twice had the content of their first arrival.

## Cause

As in [the bug with two owners](repeated-catalog-restore-gives-two-owners.md), both arrivals were dated at the first restore, in random order.

## Fix

The same.

## Cost

None.

## Test

`TestRepeatedRestoreKeepsTheOrderOfMoves` covers the cause, with an arrival and a departure.

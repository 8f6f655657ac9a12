# A rewritten label hid a disk whose sectors were all unreadable

Found by a model testing the fixes.

## Symptom

An idle disk with only bad sectors left the status `healthy`, without a warning.

## Cause

The fix for a bad label replaced the sector and dropped the evidence.

## Fix

A replaced label counts as a corrupt copy of its disk, and the node is unverified until it has scrubbed.

## Cost

One scrub of the node per bad label.

## Test

`TestBadSectorInTheLabelCostsNoCopy` in `internal/store/blockstore`.

# One bad sector in a disk label disabled the store

Found by a model testing the core.

## Symptom

The store excluded the whole disk for good, although all packs were readable.

## Cause

Reading the label is the probe of a disk, and nothing rewrote it.

## Fix

A label that gives two I/O errors is replaced with its last known content and read again. The disk has failed only if that fails too.

## Cost

A label that is unreadable at a start counts as corrupt, so it cannot reveal an outdated index.

## Test

`TestBadSectorInTheLabelCostsNoCopy` in `internal/store/blockstore`.

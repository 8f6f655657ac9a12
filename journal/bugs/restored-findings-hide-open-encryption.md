# Restored findings displaced an open one

Found by a model testing roles and input.

## Symptom

After eight restored attacks, a ninth, smaller one had no finding, no `restore_time` and no status warning.

## Cause

The list was cut to eight by kind and size before the restores were considered. Only the last 16 restores were known, so older restored findings could also count as open.

## Fix

The first and the last open finding of each kind are always listed, since the instant to restore and the alerts follow from them. The start of an omitted run is located too if that decides whether
a restore reverted it. The analysis considers 1,024 restores.

## Cost

An analysis makes a few more history requests for each restore in the retention.

## Test

`TestRestoredFindingsDoNotDisplaceAnOpenOne` and `TestFirstAndLastOpenEncryptionAreAlwaysListed` in `internal/volumes/anomaly`.

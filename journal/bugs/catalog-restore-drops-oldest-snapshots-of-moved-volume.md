# A catalog restore dropped the oldest snapshots of a moved volume

Found by a model testing operator tools.

## Symptom

A volume that had arrived after the backup came back with only its newest 8,192 snapshots.

## Cause

The manifest of a move was one catalog record and one message, so it was truncated.

## Fix

Further snapshots are stored and sent in pages. A manifest that an earlier release has truncated still gives the warning that snapshots are missing.

## Cost

One more catalog record per 8,192 snapshots on each side, until the outcome of the move expires.

## Test

`TestRestoreRecoversEverySnapshotOfAnArrival` in `internal/volumes/migration`.

# A resize left a paused writer at the old size

Found by a model testing the write path.

## Symptom

`volume resize` succeeded while the writer's node was paused. Afterwards, writes to the new range got `ENOSPC`, and new connections saw the old size.

## Cause

Unless the attachment had a block device, 500 ms of silence made another node publish the size. The writer read it only at its own next publish.

## Fix

Every resize of an attached volume goes through its writer. Three tests that used a resize to publish past a writer now do so as an older release does.

## Cost

A resize of an attached volume fails while its node does not answer. Repeat it, or first attach the volume elsewhere or detach it.

## Test

`TestResizeNeedsTheWriterAndChangesNoEarlierInstant` in `internal/volumes/volume`.

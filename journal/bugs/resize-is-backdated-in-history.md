# A resize without the writer changed the size of earlier instants

Found by a model testing the write path.

## Symptom

After a resize with the writer's node down, a clone and a view of an instant 3 s before it had the new size.

## Cause

A writer that is only cut off may still log earlier stamps, so another node had to record the resize at the time of the last publish.

## Fix

Every resize of an attached volume goes through its writer, which stamps it among the writes. A size that the writer watches would have left the backdating.

## Cost

A resize of an attached volume fails while its node does not answer. Repeat it, or first attach the volume elsewhere or detach it.

## Test

`TestResizeNeedsTheWriterAndChangesNoEarlierInstant` in `internal/volumes/volume`.

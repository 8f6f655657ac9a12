# A change of write limits missed a cut-off writer

Found by a model testing clients and connectors.

## Symptom

`volume set-limits` succeeded while the writer was paused or cut off, but the removed limit kept delaying its writes.

## Cause

The command proceeded without a silent writer, which read the limits only at its next publish. A write that waits for a limit causes none.

## Fix

The command needs the writer, as a resize does. The limits are stored first, so the catalog's index of attachments now has them too: the node's watch of that
index makes the writer read its record once it reaches the catalog, even if nobody repeats the command.

## Cost

The command fails while the node of an attached volume does not answer. The index entry has a new optional field.

## Test

`TestRemovedWriteLimitReachesAWriterThatWasCutOff` in `internal/volumes/volume`.

# A detach released the pool space of acknowledged writes

Found by a model reading the journal.

## Symptom

On nodes of 256 MiB, a volume was detached with a tail of 66 MiB, and other volumes filled the pool within 5 s. The tail could not be published, and a restore failed with "block pool is full". Without the detach it worked.

## Cause

A detach leaves a long tail to the next scan of the volumes, but the stopped writer released its reservation at once.

## Fix

The node keeps the reservation of a stopped writer until the catalog shows its writes as published, or the volume has a new writer, which reserves them itself.

The reservation of a node that has died still ends, which leaves such a tail the reserve and the spare packs. Its publication starts without a scan's delay, and the restore worked in both runs with a killed node.

## Cost

Four catalog reads a second for each such tail. A lost log keeps its reservation until it is salvaged or the node restarts.

## Test

`TestDetachedTailKeepsItsPoolSpaceUntilItIsPublished` in `internal/volumes/volume`.

# A group restore skipped a moved volume

Found by a model testing the operator's tools. A volume was restored to a snapshot, moved, and overwritten. A group restore to that snapshot in the destination reported it as already restored, exited 0 and left it unchanged.

**Cause.** `LastRestore.RequestRevision` orders restore commands by catalog revision, and moved with the record. If the destination's revision passed it while a plan was open, the old restore looked like a later command.

**Fix.** The record of an arriving or recovered volume drops that revision. It is the only one that a volume record stores. A catalog restore needs no such step, because its revisions continue above those of the lost catalog.

**Cost.** A volume that an earlier unreleased build has moved keeps the revision until its next restore.

**Test:** `TestMovedRecordHasNoRestoreRevisionOfItsSourceCatalog`.

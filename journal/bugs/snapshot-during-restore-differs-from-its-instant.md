# A snapshot during a restore differed from its instant

Found by a model testing clients and connectors. A snapshot that was taken during the publish of a restore had the content from before it, while a later view of the snapshot's time had the restored content.

**Cause.** A restore reads its stamp and then publishes. A reader in between pinned the old root for an instant after that stamp.

**Fix.** The restore stores `PendingStamp` in the volume's record before it reads the clock, and commits only if that remains. A reader of an unpublished instant waits for the commit. After 2 s it deletes the field, and the restore publishes again with a later stamp. The wait doubles with each attempt up to 32 s, so readers do not starve a slow restore, and a paused one does not block them. A trim that publishes a later instant revokes the stamp too, and the resize of a detached volume uses the same mechanism.

**Cost:** one more catalog commit for a restore or such a resize, and one more read for a snapshot, clone or view of an unpublished instant. The first of those after an interrupted restore waits 2 s.

**Test:** `TestSnapshotDuringASlowPublishEqualsItsInstant`.

# A purge omits clones of earlier releases

Found by a model reading the code. After 0.2.0 had moved a volume and its clone, the purge of the volume listed no retainer.

**Cause.** The clone names the ID from before the move, and an earlier release stores no `FormerIDs`.

**Fix.** The purge takes those IDs from the records of the moves. A move counts if it created the present record, or if its manifest has the volume's name and creation time.

**Cost:** a purge lists the moves.

**Unknown descent.** No record has the link if an earlier release has purged a clone in between, or if this cluster has no record or manifest of a move that such a release made.
Such clones were omitted at first, because operators purge what the list names. But an omission leaves data that was meant to be erased, so they are listed as `possible-clone`, with the advice to check them.
A clone of this release records that its ancestors are complete (`HasAllAncestors`), so the clones of a purged template are not listed for every later purge. Those of earlier releases are, unless they are a day older than the purged volume.

| Rejected | Why |
| --- | --- |
| Compare blocks | Unrelated file systems share blocks, and a related clone may share only expired history. |
| Read the clone's first event | It names only the purged clone. |

**Tests:** `TestPurgeListsTheClonesOfAVolumeThatAnEarlierReleaseImported`, `TestPurgeListsTheClonesOfUnknownDescent`.

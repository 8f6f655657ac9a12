# Catalog restore gives two owners after unpair

Found by a model testing the operator tools.

- **Symptom:** After a restore, a volume that had moved to a former peer attached under its own name.
- **Cause:** Only that peer knew of the departure.
- **Fix:** The nodes' records of moves supply it, so the copy is renamed.
- **Cost:** Up to two synced files per move on each node.
- **Test:** `TestRestoreRenamesAVolumeThatMovedToAFormerPeer`.

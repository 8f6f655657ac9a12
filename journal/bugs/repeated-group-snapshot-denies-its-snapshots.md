# A repeated group snapshot denied the snapshots that it had created

Found by a model that ran `snapshot create --selector` on 12 volumes while nodes were killed and one volume moved back and forth. Of about 170 commands, 2 failed with "no snapshot was created", although all 12 snapshots existed.

**Cause.** The node died between the commit of the group and its reply. The client's next attempt took the committed instant, but staged every snapshot again, and that fails for a volume that has begun to move.

**Fix.** An attempt that finds a committed snapshot of its own request returns the group and stages nothing.

**Test:** `TestGroupSnapshotCoversAllVolumesOrNone`.

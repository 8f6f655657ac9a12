# A restore without proof gave two owners

**Trigger.** A volume moved away after a backup, and the catalog was restored while no record of that move was left, and its destination was omitted, unpaired or replaced.
Earlier releases recorded a move late or not at all.

**Effect.** The volume attached in both clusters.

**Cause.** A restored volume was confirmed unless some evidence spoke against it.

**Fix.** It is confirmed only with proof: the [handover records](../handover-records.md) of all nodes, which precede each cut-over, and the answer of each peer.
A backup below cluster version 3 has none, so its volumes wait for `varve cluster claim`.

**Tests.** `TestBackupOfAnEarlierReleaseConfirmsNoVolumeWithoutAClaim` fails without the check of the backup's version, and `TestUndecidedDepartureToAnUnpairedPeerNeedsAClaim` without the source's intent.

**Cost.** One command after the restore of an older backup. A false claim still gives two owners.

# An arrival under an earlier release had no handover record

**Symptom.** A cluster of 0.1.0 took a backup, received a volume, and was upgraded. A restore of that backup lacked the volume. If its source
was unpaired or restored too, nothing named it.

**Cause.** [Recorded ownership](../handover-records.md) deleted the inference from audit logs and old replicas, and converted only the files that some nodes of 0.2.0 had saved.

| Option | Result |
| --- | --- |
| Keep the inference for such backups | 2,950 lines with 35 bugs. |
| Refuse backups below cluster version 3 | They must open. |
| Record the move as it was | 0.1.0 kept no manifest, and did not pin the root of the cut-over. |
| **Record the volume as it is at the upgrade** | Chosen. The replay needs no new case, and the volume returns with more of its writes. |

**Fix.** At cluster version 3, the coordinator of moves saves records for each earlier move that a backup precedes, and pins the roots for the backups.

**Limit.** A catalog that is lost before the upgrade leaves no such record. The arrival is then lost like any volume created after the backup,
which needs the loss of three voters. `cluster restore` says so, and a paired source still names it.

**Test.** `TestUpgradeRecordsAnArrivalOfTheFirstReleaseForAnOlderBackup`.

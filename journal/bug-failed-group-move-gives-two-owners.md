# A catalog restore missed departures that the audit logs had

Suspected by a model reading the code, and reproduced with 0.2.0. Volumes left under that release, all replicas were lost, and the peer was unpaired after the restore. The volumes kept their names, although a voter's [audit log](bug-catalog-restore-confuses-replaced-peer.md) named them.

| Cause | Fix |
| --- | --- |
| A group's `CommitMove` has the error of one aborted member, and so counted as without effect. | It counts if it has several moves, and an earlier release served it. |
| The CLI changed its node during the warm-up, so no log had both requests. That occurred in 2 of 4 runs with 41 volumes. | On a voter without a replica, an earlier release's `PrepareMove` counts unless that log has its abort. |
| The record of a large group ends after 1,024 bytes, before the peer. | Its names count for each peer of the backup. |
| The backup predated the pairing, and so had no identity of the peer. | A successful commit counts as a departure without an identity. |
| The backup was taken during the warm-up, after the `PrepareMove`. | A commit counts for the backup's warming moves with its IDs. |

**Cost.** A volume whose move was aborted or interrupted under 0.2.0 or earlier can become `NAME-MOVE_ID`, if a voter has lost its replica and the peer is unpaired or replaced during the restore. So can one that a later peer has purged. Its data is intact.

**Open.** These departures are still missed:

| Case | Why no rule was added |
| --- | --- |
| The log is lost. | Nothing else has the move. |
| A non-voter served the requests, and its log lacks their success, or it starts after the unpair. | See [its search](bug-move-served-by-non-voter-gives-two-owners.md). |
| The name follows the truncation. | Only renaming every volume of the backup would cover it. |
| The backup predates the pairing, and no log has both requests with success. | It would rename the volume of each refused move, although the same peer is paired again and answers. |
| The backup was taken during the warm-up of a group whose commit failed. | The commit does not show its release, so each loss of a peer during a warm-up would rename the group. |

**Test:** `TestAuditedCommitCountsForAWarmingMoveOfTheBackup`, `TestAuditedGroupCommitCountsDespiteAnErrorOrATruncation`, `TestAuditedPrepareOfAnEarlierReleaseMayBeCommittedElsewhere`, `TestAuditedDepartureCountsWithoutItsPeerInTheBackup`.

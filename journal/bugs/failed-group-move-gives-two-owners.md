# A catalog restore missed departures that the audit logs had

Suspected by a model reading the code, and reproduced with 0.2.0. Volumes left under that release, all replicas were lost, and the peer was unpaired after the restore. The volumes kept their names, although a voter's [audit log](catalog-restore-confuses-replaced-peer.md) named them.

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
| A non-voter served the requests, and its log lacks their success, or it starts after the unpair. | See [its search](move-served-by-non-voter-gives-two-owners.md). |
| The name follows the truncation. | Only renaming every volume of the backup would cover it. |
| The backup predates the pairing, and no log has both requests with success. | It would rename the volume of each refused move, although the same peer is paired again and answers. |
| The backup was taken during the warm-up of a group whose commit failed. | The commit does not show its release, so each loss of a peer during a warm-up would rename the group. |

**No fix exists for a lost log or a truncated name.** Two histories of cluster a on 0.2.0 start at one backup, which has the detached volume v and the peer b:

| History | Since the backup | Required after the restore |
| --- | --- | --- |
| 1 | Volume v moves to b, which unpairs a and keeps running. | v must not attach under its name. |
| 2 | Volume v stays, and b is destroyed. | v must attach under its name. |

In both, a loses all replicas and the disk of the node that serves its commands, and the operator unpairs b or pairs a new cluster of that name. For the truncation, let the log survive, and let both histories move groups that differ only after the record's 1,024 bytes. Release 0.2.0 records a move nowhere else, the backup has pinned v's blocks, and the former b neither calls nor answers a. So nothing that a can read tells whether v has left. Any rule gives two owners in the first history, or renames every volume of a cluster that has merely lost its peer in the second.

In the table's other cases some evidence survives, so they are trade-offs and this argument does not cover them.

**Test:** `TestKnownIssueUnrecordedDepartureToAReplacedPeerGivesTwoOwners`, `TestAuditedCommitCountsForAWarmingMoveOfTheBackup`, `TestAuditedGroupCommitCountsDespiteAnErrorOrATruncation`, `TestAuditedPrepareOfAnEarlierReleaseMayBeCommittedElsewhere`, `TestAuditedDepartureCountsWithoutItsPeerInTheBackup`.

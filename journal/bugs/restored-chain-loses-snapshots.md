# A restored chain through 0.2.0 lost snapshots

Closed by the [handover records](../handover-records.md), which have the snapshots of every move.

Found by a model testing the [fix for such chains](chain-through-previous-release-is-lost.md). With 1 Gbit/s from a to b and 1 Mbit/s from b to c, cluster c lost the three snapshots that a had taken since its backup, although a had recorded their roots. With two slow links, c verifies them before b releases a.

**Cause.** `cluster restore` replaced each voter's record of the move by one from its replica, without the roots. The package's fixture omitted that step.

**Fix.** The roots are also taken from the replica. That covers a source that ran 0.2.0 at the move too, if this release restores it.

**Cost:** none.

**Test:** `TestRestoreWithAReplicaKeepsTheSnapshotsOfAChain`.

## More than 2,048 snapshots

**Cause.** A node recorded only the newest 2,048 roots, so that its record fitted into one of the catalog.

**Fix.** The file has the others in a new field, which earlier releases ignore. A restored catalog gets them in pages.

**Cost:** about 34 bytes per snapshot on each node, until the hydration ends.

**Test:** `TestRestoredChainKeepsMoreSnapshotsThanOneRecordHolds`.

## No record of the roots

The source ran 0.2.0 at the move, and that release restores it or no replica survives. Only c then knows the roots, and b hydrates only the volume.

**Fix.** The volume's history has the state of a snapshot for as long as its instant is restorable. Cluster c builds the root again from that instant. If it has the lost root's hash, the snapshot is recovered. With a and b on 0.2.0, c had lost all three snapshots; it now has them with their content after a and b have stopped.

The hash can also differ for equal content, as after a merge of index runs. Cluster c cannot tell that from a snapshot taken during a clock step, which need not be the state at its time. It keeps such a state as the snapshot `NAME-ID`, and still reports the loss. Keeping the name was rejected, because it could turn a reported loss into wrong content.

**Cost:** the index pages of one new snapshot for each. On a full pool, the snapshot is lost as before, because the restore suspends garbage collection.

**Test:** `TestRestoredChainRebuildsTheSnapshotsOfAnUnrecordedDeparture`, `TestRestoredChainRenamesASnapshotThatItRebuildsWithAnotherRoot`.

**Open.** Only a has the blocks of a snapshot whose instant has expired or is ambiguous. These designs were rejected from the code of 0.2.0:

| Option | Why not |
| --- | --- |
| Cluster c sends the roots to b | Cluster b takes roots only from its own records and from a's list, and ignores an error of that list. |
| Cluster c lists one move per snapshot | Cluster b reopens an import only for a root that it already stores. |
| Cluster a refuses the release | Cluster b stops reading from a after two seconds anyway. |
| Cluster c reads from a | They need not be paired. |

**Test:** `TestKnownIssueRestoredChainLosesSnapshotsOfAnUnrecordedDeparture`.

# A restored chain through 0.2.0 lost snapshots

Found by a model testing the [fix for such chains](bug-chain-through-previous-release-is-lost.md). With 1 Gbit/s from a to b and 1 Mbit/s from b to c, cluster c lost the three snapshots that a had taken since its backup, although a had recorded their roots. With two slow links, c verifies them before b releases a.

**Cause.** `cluster restore` replaced each voter's record of the move by one from its replica, without the roots. The package's fixture omitted that step.

**Fix.** The roots are also taken from the replica. That covers a source that ran 0.2.0 at the move too, if this release restores it.

**Cost:** none.

**Open.** The source ran 0.2.0 at the move, and that release restores it or no replica survives. Only c then knows the roots. Cluster b takes roots only from its own records and from a's list, and ignores an error of that list. It stops reading from a two seconds after its release, even if a refuses that. Cluster c need not be paired with a.

**Test:** `TestRestoreWithAReplicaKeepsTheSnapshotsOfAChain`, `TestKnownIssueRestoredChainLosesSnapshotsOfAnUnrecordedDeparture`.

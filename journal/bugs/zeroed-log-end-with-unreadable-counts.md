# A zeroed log end was not detected without readable counts (open for earlier releases)

Reversed by [A log that proves its own end](../self-proving-log.md).

Found by a model testing the last fixes of logs and the pool. Two holders of a log lost their disks. On the third, `counts` was unreadable and the end of the log file was zeroed. The volume attached with 10 of 20 flushed writes.

**Cause.** The [counts](zeroed-end-of-log-file-is-not-detected.md) were optional, so unreadable or missing ones counted as zero.

**Fix.** One byte after the boot IDs in `boots` says that the counts are required. It is in that file because the loss of `boots` already is a loss, and because an older release drops the byte when it runs.

| State of required counts | Result |
| --- | --- |
| Missing, truncated or corrupt at a start | The node reports its earlier segments as lost. Unused slots have checksums too, so zeros are corruption. |
| Unreadable at a start | The history is [suspended](read-errors-at-start-erase-boot-history.md), with the entries found in each log file. It returns once the counts are readable and do not exceed those. |
| Damaged while the node runs | The node writes them again from memory. |

**Cost.** A node with destroyed counts and an intact log now counts as one lost member, although it still serves its records. Its disk cannot be told from one whose last commit was zeroed.
`TestDamagedCountsAreNoLoss` required the opposite for deleted and unreadable counts. Its third case remains as `TestOneDamagedCountRecordIsNoLoss`: each slot has its record twice.

**Open.** No fix is possible for a log that 0.2.0 or earlier wrote. With its end zeroed, the directory has the same bytes as if those commits had never arrived. Distrusting all such logs would report a false loss for every attached volume after an upgrade of a stopped cluster. The first start of this release stores the counts, or on a completely full disk the first check that finds space.

**Test:** `TestZeroedEndWithDestroyedCountsIsALoss`, `TestUnreadableCountsAreALossUntilTheyProveTheOpposite`, `TestRunningStoreReplacesDestroyedCounts`. `TestKnownIssueZeroedEndIsNotDetectedInALogOfAnEarlierRelease` expects its failure.

# The status did not name the disk that a catalog restore waited for

Found by a model reading the fix for [restores with missing disks](catalog-restore-with-missing-disks-drops-arrivals.md).

**Symptom.** No restored volume attached. The status blamed the peers and nodes that had not offered their blocks, although all had answered.

**Cause.** That fix added a reason to wait, but not to `DescribeRestoreWait`.

**Fix.** The warning gives that reason, names the nodes that have a missing or unreadable disk, and lists the remedies. It asks the nodes, because only the coordinator has the merge's error.
No timeout ends the wait, because the disk may have the last copy of a volume.

**Cost.** One more request to each node per status while a restore merges moves. A named node need not be the one that blocks the merge. A disk at the source of a move is named only in that cluster's status.

**Test.** `TestRestoreNamesTheNodeWhoseMissingDiskItWaitsFor`.

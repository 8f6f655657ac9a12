# A catalog restore renamed a volume whose move was aborted

Found by a model testing the fixes of catalog restores. A move was interrupted and aborted, and another volume moved later. After a catalog restore and the loss of the peer, both volumes became `NAME-MOVE_ID`, although every replica had survived.

**Cause.** A `CommitMove` [in the audit log](catalog-restore-confuses-replaced-peer.md) counted for every move that the node had prepared. The CLI selects a random node, so the abort was usually in another log.

**Fix.** A commit is ignored if the node has recorded its moves, or its replica has closed them. Any other counts for the moves that its connection has prepared, and for all only if there are none.

**Cost:** none. Without a replica, a move that 0.2.0 or earlier has prepared [counts even without a commit](failed-group-move-gives-two-owners.md).

**Test:** `TestAuditedCommitCountsForNoUnrelatedMove`.
